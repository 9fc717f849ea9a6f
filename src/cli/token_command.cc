#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <openssl/rand.h>
#include <unistd.h>

#include <cstring>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/serve_config.h"
#include "server/json_parser.h"
#include "server/jwt.h"

namespace wakedb {
namespace {

constexpr std::string_view kPrivateKeyFileName = "jwt-private.pem";

struct CreateOptions {
  std::string private_key_file{kPrivateKeyFileName};
  std::vector<std::string> database_names;
  bool covers_all_databases = false;
  bool is_read_only = false;
  bool is_admin = false;
  std::optional<std::string> admin_prefix;
  std::string lifetime = "720h";
  std::optional<uint64_t> max_staleness_ms;
};

struct InspectOptions {
  std::string token;
  std::string public_key_file;
};

WallTime GetSystemTime() {
  return std::chrono::time_point_cast<WallTime::duration>(std::chrono::system_clock::now());
}

Status WriteNewFile(const std::filesystem::path& path, std::string_view text, mode_t mode) {
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode);
  const bool is_written =
      descriptor >= 0 && write(descriptor, text.data(), text.size()) == std::ssize(text);
  if (descriptor >= 0 && close(descriptor) == 0 && is_written) return {};
  return MakeError(ErrorCode::kInvalidArgument, "cannot write {}: {}", path.string(),
                   std::strerror(errno));
}

Status GenerateKeys(const std::filesystem::path& directory) {
  unsigned char secret[32];
  WAKEDB_CHECK(RAND_bytes(secret, sizeof(secret)) == 1);
  const PemKeyPair keys = GenerateKeyPair();
  const std::tuple<std::filesystem::path, std::string, mode_t> files[] = {
      {directory / kPrivateKeyFileName, keys.private_key, 0600},
      {directory / "jwt-public.pem", keys.public_key, 0644},
      {directory / "cluster-secret",
       absl::WebSafeBase64Escape(std::string(secret, std::end(secret))) + '\n', 0600}};
  std::error_code error;  // WriteNewFile() reports an unusable directory.
  std::filesystem::create_directories(directory, error);
  for (const auto& [path, text, mode] : files) {
    if (!std::filesystem::exists(path, error)) continue;
    return MakeError(ErrorCode::kAlreadyExists, "{} exists: choose another --output-dir",
                     path.string());
  }
  for (const auto& [path, text, mode] : files) {
    RETURN_IF_ERROR(WriteNewFile(path, text, mode));
    fmt::print("{}\n", path.string());
  }
  return {};
}

Status CreateToken(const CreateOptions& options) {
  if (options.database_names.empty() && !options.covers_all_databases && !options.is_admin) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "give --database NAME, --all-databases or --admin");
  }
  for (const std::string& name : options.database_names)
    RETURN_IF_ERROR(ValidateName("database", name));
  const WallTime now = GetSystemTime();
  const char* const level = options.is_read_only ? "ro" : "rw";
  nlohmann::json claims = {{"iat", now.time_since_epoch() / 1s}};
  if (options.covers_all_databases) {
    claims["a"] = level;
  } else {
    claims["p"][level]["ns"] = options.database_names;
  }
  if (options.is_admin) claims["admin"] = true;
  if (options.admin_prefix) {
    RETURN_IF_ERROR(ValidateName("prefix", *options.admin_prefix));
    claims["admin"] = {{"prefix", *options.admin_prefix}};
  }
  if (options.max_staleness_ms) claims["max_staleness_ms"] = *options.max_staleness_ms;
  if (options.lifetime != "never") {
    Duration lifetime{};
    RETURN_IF_ERROR(ApplySetting(BindSetting("expires_in", lifetime, ""), {&options.lifetime, 1},
                                 "--expires-in"));
    claims["exp"] = (now + lifetime).time_since_epoch() / 1s;
  }
  ASSIGN_OR_RETURN(const std::string private_key, ReadConfigFile(options.private_key_file));
  ASSIGN_OR_RETURN(const std::string token, SignJwt(claims.dump(), private_key));
  fmt::print("{}\n", token);
  return {};
}

Status InspectToken(const InspectOptions& options) {
  ASSIGN_OR_RETURN(const std::string payload, ReadUnverifiedPayload(options.token));
  const auto json = ParseJson(payload, RepeatedKeys::kKeepLast).value_or(nlohmann::json());
  if (!json.is_object())
    return MakeError(ErrorCode::kInvalidArgument, "the token's claims are not a JSON object");
  fmt::print("{}\n", json.dump(2));
  if (options.public_key_file.empty()) {
    fmt::print(stderr, "The signature was not checked: give --public-key-file.\n");
    return {};
  }
  ASSIGN_OR_RETURN(const std::string key_text, ReadConfigFile(options.public_key_file));
  ASSIGN_OR_RETURN(const std::vector<PublicKey> keys, ParsePublicKeys(key_text));
  ASSIGN_OR_RETURN(const TokenClaims claims, VerifyJwt(options.token, keys));
  return claims.CheckValidity(GetSystemTime());
}

}  // namespace

void AddTokenCommand(CLI::App& app) {
  CLI::App& token = *app.add_subcommand("token", "Generate keys, and create or inspect tokens.");
  token.require_subcommand(1);

  CLI::App& generate =
      *token.add_subcommand("generate-keys", "Write a signing key pair and a cluster secret.");
  auto directory = std::make_shared<std::string>(".");
  generate.add_option("--output-dir", *directory, "Directory for the three files.");
  SetCommandAction(generate, [directory] { return GenerateKeys(*directory); });

  CLI::App& create = *token.add_subcommand("create", "Print a signed token.");
  auto creation = std::make_shared<CreateOptions>();
  create.add_option("--private-key-file", creation->private_key_file, "Ed25519 key in PEM.");
  CLI::Option* const database = create
                                    .add_option("--database", creation->database_names,
                                                "Allow SQL on this database. Repeatable.")
                                    ->take_all();
  create
      .add_flag("--all-databases", creation->covers_all_databases, "Allow SQL on every database.")
      ->excludes(database);
  CLI::Option* const admin =
      create.add_flag("--admin", creation->is_admin, "Allow the administration API.");
  create.add_flag("--read-only", creation->is_read_only, "Reject SQL that writes.")
      ->excludes(admin);
  admin->excludes(database);  // It would not limit the administration.
  create
      .add_option_function<std::string>(
          "--prefix", [creation](const std::string& text) { creation->admin_prefix = text; },
          "Limit --admin to the names that start with this.")
      ->needs(admin)
      ->excludes("--all-databases");
  create.add_option("--expires-in", creation->lifetime,
                    "A duration such as 15m or 24h, or \"never\".");
  create
      .add_option("--max-staleness-ms", creation->max_staleness_ms,
                  "Allow reads that state no freshness to be this stale.")
      ->check(CLI::Range(0, std::numeric_limits<int>::max()));
  SetCommandAction(create, [creation] { return CreateToken(*creation); });

  CLI::App& inspect = *token.add_subcommand("inspect", "Print a token's claims.");
  auto inspection = std::make_shared<InspectOptions>();
  inspect.add_option("token", inspection->token, "The JWT.")->envname("WAKEDB_TOKEN")->required();
  inspect.add_option("--public-key-file", inspection->public_key_file,
                     "Also check the signature and the expiry time.");
  SetCommandAction(inspect, [inspection] { return InspectToken(*inspection); });
}

}  // namespace wakedb
