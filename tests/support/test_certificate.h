#pragma once

#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <unistd.h>

#include <cstdio>

#include "runtime/tls.h"

namespace wakedb {

// A self-signed certificate and its key, in an unnamed PEM file that lives as long as this object.
class TestCertificate {
 public:
  explicit TestCertificate(const char* subject_alt_names = "DNS:localhost,IP:127.0.0.1") {
    EVP_PKEY* key = EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256");
    X509* certificate = X509_new();
    X509_set_version(certificate, X509_VERSION_3);
    ASN1_INTEGER_set(X509_get_serialNumber(certificate), 1);
    X509_gmtime_adj(X509_getm_notBefore(certificate), -3600);
    X509_gmtime_adj(X509_getm_notAfter(certificate), 24 * 3600);
    X509_set_pubkey(certificate, key);
    X509_NAME* name = X509_get_subject_name(certificate);
    X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC,
                               reinterpret_cast<const uint8_t*>("wakedb test"), -1, -1, 0);
    X509_set_issuer_name(certificate, name);
    X509_EXTENSION* extension =
        X509V3_EXT_conf_nid(nullptr, nullptr, NID_subject_alt_name, subject_alt_names);
    X509_add_ext(certificate, extension, -1);
    WAKEDB_CHECK(X509_sign(certificate, key, EVP_sha256()) > 0 && file_ != nullptr);
    PEM_write_X509(file_, certificate);
    PEM_write_PrivateKey(file_, key, nullptr, nullptr, 0, nullptr, nullptr);
    std::fflush(file_);
    X509_EXTENSION_free(extension);
    X509_free(certificate);
    EVP_PKEY_free(key);
  }
  TestCertificate(const TestCertificate&) = delete;
  ~TestCertificate() { std::fclose(file_); }

  // For a context that presents this certificate and trusts only it.
  TlsOptions GetTlsOptions() const {
    const std::string path = fmt::format("/proc/{}/fd/{}", getpid(), fileno(file_));
    return {.certificate_file = path, .private_key_file = path, .ca_file = path};
  }

 private:
  std::FILE* const file_ = std::tmpfile();
};

}  // namespace wakedb
