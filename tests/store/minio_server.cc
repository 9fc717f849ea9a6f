#include "tests/store/minio_server.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <csignal>
#include <fstream>

#include "runtime/runtime.h"
#include "store/s3_location.h"
#include "store/s3_signer.h"

namespace wakedb {
namespace {

// MinIO needs the certificate and the key in separate files.
void WriteCertificateFiles(const std::string& pem_path, const std::filesystem::path& directory) {
  std::ifstream input(pem_path);
  const std::string pem(std::istreambuf_iterator<char>(input), {});
  const size_t key_offset = pem.rfind("-----BEGIN");
  std::filesystem::create_directories(directory);
  std::ofstream(directory / "public.crt") << pem.substr(0, key_offset);
  std::ofstream(directory / "private.key") << pem.substr(key_offset);
}

// Retries until the server is ready.
Status CreateBucket(const S3StoreOptions& options) {
  ASSIGN_OR_RETURN(const S3Location location, ResolveS3Location(options));
  ASSIGN_OR_RETURN(const auto tls, CreateTlsContext({.ca_file = options.ca_file}));
  ASSIGN_OR_RETURN(const auto client, CreateHttpClient(location.origin, {.tls = tls}));
  HttpRequest request{
      .method = "PUT", .target = location.bucket_path, .headers = {{"host", location.host_header}}};
  S3Signer(options.credentials, location.region).SignRequest(request, GetWallTime());
  for (const TimePoint deadline = GetTime() + 60s; GetTime() < deadline; SleepFor(50ms)) {
    const Result<HttpResponse> response = client->SendRequest(request, deadline);
    if (response && response->status == 200) return {};
  }
  return MakeError(ErrorCode::kTimeout, "MinIO at {} did not become ready", options.endpoint);
}

}  // namespace

MinioServer::~MinioServer() {
  if (pid_ <= 0) return;
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

Result<S3StoreOptions> MinioServer::StartWithBucket(const std::filesystem::path& directory,
                                                    bool uses_tls) {
  // While this socket is bound, the kernel assigns its port to no other, but MinIO can listen on
  // it.
  using boost::asio::ip::tcp;
  boost::asio::io_context io_context;
  tcp::socket reservation(io_context, tcp::v4());
  reservation.set_option(tcp::socket::reuse_address(true));
  reservation.bind({boost::asio::ip::address_v4::loopback(), 0});
  const std::string address = Address{"127.0.0.1", reservation.local_endpoint().port()}.ToString();
  S3StoreOptions options{.bucket = "bucket",
                         .endpoint = (uses_tls ? "https://" : "http://") + address,
                         .credentials = {"wakedb", GenerateUniqueId().ToString()},
                         .ca_file = certificate_.GetTlsOptions().ca_file};
  const std::filesystem::path certificate_directory = directory / "certificates";
  const std::filesystem::path data_directory = directory / "data";
  if (uses_tls) WriteCertificateFiles(options.ca_file, certificate_directory);

  const std::string password = "MINIO_ROOT_PASSWORD=" + options.credentials.secret_access_key;
  const std::string home = "HOME=" + directory.string();
  const char* const environment[] = {"MINIO_ROOT_USER=wakedb", password.c_str(),    home.c_str(),
                                     "MINIO_UPDATE=off",       "MINIO_BROWSER=off", nullptr};
  pid_ = fork();
  if (pid_ == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    close_range(3, ~0U, 0);
    execle(kExecutablePath, "minio", "server", "--quiet", "--address", address.c_str(),
           "--certs-dir", certificate_directory.c_str(), data_directory.c_str(), nullptr,
           environment);
    _exit(127);
  }
  RETURN_IF_ERROR(CreateBucket(options));
  return options;
}

}  // namespace wakedb
