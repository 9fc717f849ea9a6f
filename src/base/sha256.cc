#include "base/sha256.h"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <memory>

#include "base/result.h"

namespace wakedb {
namespace {

const EVP_MD* GetSha256() {
  // EVP_sha256() would repeat the provider lookup, under a global lock, on every use.
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  return algorithm;
}

using MacContext = std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)>;

MacContext CreateHmacContext() {
  static EVP_MAC* const algorithm = EVP_MAC_fetch(nullptr, "HMAC", nullptr);
  MacContext context(EVP_MAC_CTX_new(algorithm), &EVP_MAC_CTX_free);
  char digest_name[] = "SHA256";
  const OSSL_PARAM parameters[] = {
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name, 0),
      OSSL_PARAM_construct_end()};
  WAKEDB_CHECK(context && EVP_MAC_CTX_set_params(context.get(), parameters) == 1);
  return context;
}

const unsigned char* GetUnsignedData(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

}  // namespace

Sha256Digest ComputeSha256(std::string_view message) {
  Sha256Digest digest;
  WAKEDB_CHECK(EVP_Digest(message.data(), message.size(), digest.bytes.data(), nullptr, GetSha256(),
                          nullptr) == 1);
  return digest;
}

Sha256Digest ComputeHmacSha256(std::string_view key, std::string_view message) {
  // HMAC() would look up two algorithms and allocate a context on every call.
  thread_local const MacContext context = CreateHmacContext();
  Sha256Digest digest;
  size_t size = 0;
  // A null key would select the previous one.
  WAKEDB_CHECK(EVP_MAC_init(context.get(), GetUnsignedData(key.empty() ? "" : key), key.size(),
                            nullptr) == 1 &&
               EVP_MAC_update(context.get(), GetUnsignedData(message), message.size()) == 1 &&
               EVP_MAC_final(context.get(), digest.bytes.data(), &size, digest.bytes.size()) == 1);
  return digest;
}

bool AreEqualInConstantTime(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace wakedb
