#include "localstore/certificate_chain.h"

#include <openssl/pem.h>
#include <openssl/rsa.h>
#include <openssl/x509v3.h>
#include <sys/stat.h>

#include "localstore/file.h"
#include "runtime/openssl_pointer.h"
#include "runtime/runtime.h"

namespace wakedb {
namespace {

constexpr int kKeyBits = 2048;
constexpr int64_t kSecondsPerDay = 86400;
constexpr int64_t kValidityDays = 3650;

struct Identity {
  OpenSslPointer<EVP_PKEY, &EVP_PKEY_free> key;
  OpenSslPointer<X509, &X509_free> certificate;
};

EVP_PKEY* GenerateRsaKey() {
  const OpenSslPointer<EVP_PKEY_CTX, &EVP_PKEY_CTX_free> context(
      EVP_PKEY_CTX_new_id(EVP_PKEY_RSA, nullptr));
  EVP_PKEY* key = nullptr;
  WAKEDB_CHECK(EVP_PKEY_keygen_init(context.get()) == 1 &&
               EVP_PKEY_CTX_set_rsa_keygen_bits(context.get(), kKeyBits) == 1 &&
               EVP_PKEY_keygen(context.get(), &key) == 1);
  return key;
}

// A null `issuer` makes a root. Empty `alternative_names` make an authority.
Result<Identity> IssueCertificate(std::string_view role, const Identity* issuer,
                                  const std::string& alternative_names = "") {
  Identity identity;
  identity.key.reset(GenerateRsaKey());
  identity.certificate.reset(X509_new());
  if (issuer == nullptr) issuer = &identity;
  X509* certificate = identity.certificate.get();
  const uint64_t serial_number = GenerateRandom();
  // Unique, so that one bundle can hold the roots of several stores.
  const std::string name = fmt::format("wakedb store {} {:016x}", role, serial_number);
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial_number);
  // Fault tests set the nodes' clocks back.
  X509_gmtime_adj(X509_getm_notBefore(certificate), -kValidityDays * kSecondsPerDay);
  X509_gmtime_adj(X509_getm_notAfter(certificate), kValidityDays * kSecondsPerDay);
  X509_set_pubkey(certificate, identity.key.get());
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                             reinterpret_cast<const uint8_t*>(name.c_str()), -1, -1, 0);
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer->certificate.get()));

  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer->certificate.get(), certificate, nullptr, nullptr, 0);
  const bool is_authority = alternative_names.empty();
  const std::pair<int, std::string> extensions[] = {
      {NID_basic_constraints, is_authority ? "critical,CA:TRUE" : "critical,CA:FALSE"},
      {NID_key_usage, is_authority ? "critical,keyCertSign" : "critical,digitalSignature"},
      {NID_subject_key_identifier, "hash"},
      {NID_authority_key_identifier, "keyid:always"},
      {NID_subject_alt_name, alternative_names}};
  for (const auto& [id, value] : extensions) {
    if (value.empty()) continue;
    const OpenSslPointer<X509_EXTENSION, &X509_EXTENSION_free> extension(
        X509V3_EXT_nconf_nid(nullptr, &context, id, value.c_str()));
    if (!extension)
      return MakeError(ErrorCode::kInvalidArgument, "{:?} is not valid in a certificate", value);
    X509_add_ext(certificate, extension.get(), -1);
  }
  WAKEDB_CHECK(X509_sign(certificate, issuer->key.get(), EVP_sha256()) > 0);
  return identity;
}

// `key` may be null.
Status WritePemFile(const std::filesystem::path& path, std::initializer_list<const Identity*> chain,
                    EVP_PKEY* key) {
  const OpenSslPointer<BIO, &BIO_free> output(BIO_new(BIO_s_mem()));
  for (const Identity* identity : chain)
    PEM_write_bio_X509(output.get(), identity->certificate.get());
  if (key != nullptr)
    PEM_write_bio_PrivateKey(output.get(), key, nullptr, nullptr, 0, nullptr, nullptr);
  std::string text(BIO_ctrl_pending(output.get()), '\0');
  BIO_read(output.get(), text.data(), text.size());
  return ReplaceFile(path, text);
}

Result<Identity> LoadOrIssueRoot(const std::filesystem::path& path) {
  Identity root;
  if (const OpenSslPointer<BIO, &BIO_free> input{BIO_new_file(path.c_str(), "r")}) {
    root.certificate.reset(PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr));
    root.key.reset(PEM_read_bio_PrivateKey(input.get(), nullptr, nullptr, nullptr));
    if (root.certificate && root.key) return root;
    return MakeError(ErrorCode::kCorrupt, "{} lacks a certificate or its key", path.native());
  }
  ASSIGN_OR_RETURN(root, IssueCertificate("root", nullptr));
  RETURN_IF_ERROR(WritePemFile(path, {&root}, root.key.get()));
  return root;
}

}  // namespace

Result<TlsOptions> IssueCertificateChain(const std::filesystem::path& directory,
                                         const std::vector<std::string>& host_names) {
  std::string alternative_names = "DNS:localhost,IP:127.0.0.1,IP:::1";
  for (const std::string& name : host_names) {
    const bool is_ip = name.contains(':') || name.find_first_not_of("0123456789.") == name.npos;
    alternative_names += (is_ip ? ",IP:" : ",DNS:") + name;
  }
  const std::filesystem::path key_directory = directory / "tls-keys";
  RETURN_IF_ERROR(CreateDirectories(key_directory));
  if (chmod(key_directory.c_str(), S_IRWXU) != 0)
    return MakeSystemError("restrict access to", key_directory.native());
  ASSIGN_OR_RETURN(const Identity root, LoadOrIssueRoot(key_directory / "root.pem"));
  ASSIGN_OR_RETURN(const Identity intermediate, IssueCertificate("intermediate", &root));
  ASSIGN_OR_RETURN(const Identity leaf,
                   IssueCertificate("server", &intermediate, alternative_names));
  const std::filesystem::path server_path = key_directory / "server.pem";
  RETURN_IF_ERROR(WritePemFile(server_path, {&leaf, &intermediate, &root}, leaf.key.get()));
  RETURN_IF_ERROR(WritePemFile(GetStoreAuthorityPath(directory), {&root}, nullptr));
  return TlsOptions{.certificate_file = server_path,
                    .private_key_file = server_path,
                    .ca_file = GetStoreAuthorityPath(directory)};
}

}  // namespace wakedb
