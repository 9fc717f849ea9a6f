#include "cli/serve_config.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <fstream>

#include "tests/server/hrana_json.h"
#include "tests/support/assertions.h"
#include "tests/support/scoped_descriptor_limit.h"

namespace wakedb {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class ServeConfigTest : public testing::Test {
 protected:
  Status ApplyToml(std::string_view text) const {
    return ApplyTomlSettings(settings, text, "node.toml");
  }
  Status ApplyVariable(std::string_view entry) const {
    return ApplyEnvironmentSettings(settings, {&entry, 1});
  }

  ServeConfig config;
  const std::vector<Setting> settings = BindServeSettings(config);
};

Result<BucketConfig> ResolveToml(const std::string& text) {
  ServeConfig config{.store_url = "s3://bucket/prefix"};
  RETURN_IF_ERROR(ApplyTomlSettings(BindServeSettings(config), text, "node.toml"));
  return ResolveServeConfig(config, [](const char*) { return nullptr; });
}

TEST_F(ServeConfigTest, ParsesUnitsListsAndTables) {
  ASSERT_OK(ApplyToml(R"(
    listen = "[::1]:9000"
    idle_timeout = "1m30s"
    memory_cache_bytes = "2 GiB"
    hedge_requests = false
    get_hedge_quantiles = [0, 0.95]
    [simulated_rtt_ms]
    eu = 80)"));
  EXPECT_EQ(config.node.http.address, (Address{"::1", 9000}));
  EXPECT_EQ(config.node.database.idle_timeout, 90s);
  EXPECT_EQ(config.node.database.storage.memory_cache_bytes, 2 * kGiB);
  EXPECT_FALSE(config.scheduler.hedge_requests);
  EXPECT_THAT(config.scheduler.get_hedge_quantiles, ElementsAre(0, 0.95));
  EXPECT_THAT(config.simulated_round_trips_ms, ElementsAre("eu=80"));
  ASSERT_OK(ApplyVariable("WAKEDB_SIMULATED_RTT_MS=us=1, ap=2"));
  EXPECT_THAT(config.simulated_round_trips_ms, ElementsAre("us=1", "ap=2"));
}

TEST_F(ServeConfigTest, ConnectionLimitsFitTheOpenFileLimit) {
  const ScopedDescriptorLimit limit(1000);
  config.store_url = "s3://bucket/prefix";
  ASSERT_OK(ApplyToml("insecure_dev = true"));
  ASSERT_OK(ResolveServeConfig(config, [](const char*) { return nullptr; }));
  const HttpServerOptions& http = config.node.http;
  EXPECT_LE(
      http.max_connection_count + http.max_refused_connection_count + config.store_max_connections,
      900);
}

TEST_F(ServeConfigTest, CancelsOnlyLargerGetsOverTls) {
  const std::pair<std::string, size_t> cases[] = {
      {"", 4 * kMiB},
      {"store_endpoint = 'http://127.0.0.1:1'", 128 * kKiB},
      {"region_store = ['default=s3://bucket?endpoint=http://127.0.0.1:1']", 128 * kKiB},
      {"min_cancelled_get_bytes = 5", 5}};
  for (const auto& [text, expected_bytes] : cases) {
    config = {.store_url = "s3://bucket/prefix"};
    ASSERT_OK(ApplyToml("insecure_dev = true\n" + text));
    ASSERT_OK(ResolveServeConfig(config, [](const char*) { return nullptr; }));
    EXPECT_EQ(config.scheduler.min_cancelled_get_bytes, expected_bytes) << text;
  }
}

TEST_F(ServeConfigTest, ValidatesEveryBucket) {
  EXPECT_ERROR(ResolveToml(fmt::format("insecure_dev = true\nregion_store = ['eu=s3://bucket/{}']",
                                       std::string(513, 'p'))),
               ErrorCode::kInvalidArgument, "512");
}

TEST_F(ServeConfigTest, ValidatesThePreallocationMode) {
  const std::string text = "insecure_dev = true\npreallocate_memory = ";
  EXPECT_OK(ResolveToml(text + "'on'"));
  EXPECT_ERROR(ResolveToml(text + "'1GiB'"), ErrorCode::kInvalidArgument, "auto, on or off");
}

TEST_F(ServeConfigTest, ErrorsNameTheKeyOrVariable) {
  for (const std::string_view line :
       {"idle_timout = '1s'", "idle_timeout = 30", "idle_timeout = '-1s'", "idle_timeout = 'inf'",
        "max_streams = 0", "max_streams = -1", "max_streams = [1]", "log_window = '4GiB'",
        "block_bytes = '1XB'", "block_bytes = '99999999999TiB'", "hedge_requests = 'maybe'",
        "listen = '8080'"}) {
    EXPECT_ERROR(ApplyToml(fmt::format("\n{}", line)), ErrorCode::kInvalidArgument,
                 fmt::format("node.toml:2: key \"{}\"", line.substr(0, line.find(' '))));
  }
  EXPECT_ERROR(ApplyToml("region = us"), ErrorCode::kInvalidArgument, "node.toml:1");
  EXPECT_ERROR(ApplyVariable("WAKEDB_REGOIN=us"), ErrorCode::kInvalidArgument, "WAKEDB_REGOIN");
  EXPECT_ERROR(ApplyVariable("WAKEDB_THREADS=many"), ErrorCode::kInvalidArgument, "WAKEDB_THREADS");
  EXPECT_OK(ApplyVariable("WAKEDB_TOKEN=a"));
  EXPECT_OK(ApplyVariable("WAKEDB_SERVICE_HOST=a"));
}

TEST_F(ServeConfigTest, PrintedSettingsParseBackAndOmitSecrets) {
  ASSERT_OK(ApplyToml("cluster_secret = 'hunter2'\ndata_dir = 'a\"\\'\nbatch_interval = '1500us'"));
  const std::string document = FormatSettings(settings);
  EXPECT_THAT(document, testing::Not(HasSubstr("hunter2")));
  config = {};
  ASSERT_OK(ApplyToml(document));
  EXPECT_EQ(FormatSettings(settings), document);
}

TEST_F(ServeConfigTest, ManualListsEverySetting) {
  EXPECT_EQ(ReadConfigFile("docs/tuning.md").value(), FormatTuningPage(settings))
      << "run `build/release/wakedb serve --help-tuning > docs/tuning.md`";
  const std::string page = ReadConfigFile("docs/configuration.md").value();
  for (const Setting& setting : settings) {
    EXPECT_EQ(page.contains("\n| `" + setting.name + "` |"), setting.tuning_section.empty())
        << setting.name << " in docs/configuration.md";
  }
}

TEST_F(ServeConfigTest, RefusesUnsafeOrInconsistentSettings) {
  EXPECT_OK(ResolveToml("insecure_dev = true"));
  EXPECT_ERROR(ResolveToml("cluster_secret = '0123456789abcdef'"), ErrorCode::kInvalidArgument,
               "jwt_public_key_file");
  EXPECT_ERROR(ResolveToml("jwt_public_key_file = 'key.pem'"), ErrorCode::kInvalidArgument,
               "cluster_secret_file");
  const std::pair<std::string, std::string> cases[] = {
      {"listen = '0.0.0.0:80'", "loopback"},
      {"peer_listen = '127.example.test:80'", "loopback"},
      {"jwt_public_key_file = 'key.pem'", "checks no token"},
      {"cluster_secret_file = 'missing-file'", "cannot read missing-file"},
      {"tls_certificate_file = 'a.pem'", "tls_private_key_file"},
      {"default_page_size = 1000", "power of two"},
      {"region_store = ['s3://bucket']", "REGION=VALUE"},
      {"public_url = 'db.example.com'", "public_url: URL"},
      {"public_url = '/'", "public_url: URL"},
      {"public_url = 'https://db.example.com/?a'", "public_url: URL"},
      {"public_url = 'https://*.example.com'", "must be all"},
      {"store = ''", "store is required"}};
  for (const auto& [line, expected] : cases) {
    EXPECT_ERROR(ResolveToml("insecure_dev = true\n" + line), ErrorCode::kInvalidArgument,
                 expected);
  }
}

TEST_F(ServeConfigTest, RequiresPublicUrlWithoutTlsExceptOnLoopback) {
  const std::string key_path = testing::TempDir() + fmt::format("key-{}.pem", getpid());
  std::ofstream(key_path) << GenerateKeyPair().public_key;
  const std::string text =
      fmt::format("cluster_secret = '0123456789abcdef'\njwt_public_key_file = '{}'\n", key_path);
  const std::string exposed_text = text + "listen = '0.0.0.0:80'\n";
  EXPECT_ERROR(ResolveToml(exposed_text), ErrorCode::kInvalidArgument, "public_url is required");
  // The credentials are checked last.
  EXPECT_ERROR(ResolveToml(text), ErrorCode::kInvalidArgument, "AWS_ACCESS_KEY_ID");
  for (const std::string url : {"https://db.example.com/sql/", "http://*"}) {
    EXPECT_ERROR(ResolveToml(fmt::format("{}public_url = '{}'", exposed_text, url)),
                 ErrorCode::kInvalidArgument, "AWS_ACCESS_KEY_ID");
  }
  std::remove(key_path.c_str());
}

TEST(LoggingTest, SplitsMessageIntoJsonFields) {
  const Json expected = {{"time", "T"},
                         {"level", "info"},
                         {"event", "failed"},
                         {"error", "a \"b\" c=d\n"},
                         {"reason", "two words"}};
  EXPECT_EQ(Json::parse(
                FormatJsonLogLine("T", "info", R"(failed error="a \"b\" c=d\n" reason=two words)")),
            expected);
}

TEST(LoggingTest, JsonValueIsTruncatedToOneSlice) {
  const std::string message = "failed error=" + std::string(kMiB, 'a');
  EXPECT_EQ(Json::parse(FormatJsonLogLine("T", "info", message))["error"],
            std::string(128 * kKiB, 'a'));
}

RC_GTEST_PROP(LoggingTest, AnyMessageIsOneValidLine, ()) {
  const auto message =
      *rc::gen::container<std::string>(rc::gen::elementOf(std::string("aa  ==\"\\\n\xff")));
  for (const std::string& line :
       {FormatTextLogLine("T", "info", message), FormatJsonLogLine("T", "info", message)}) {
    RC_ASSERT(line.find('\n') == line.size() - 1);
  }
  RC_ASSERT(Json::accept(FormatJsonLogLine("T", "info", message)));
}

TEST_F(ServeConfigTest, AcceptsOnlyOriginsThatABrowserCanSend) {
  const auto resolve_origin = [](std::string_view origin) {
    return ResolveToml(fmt::format("insecure_dev = true\ncors_allowed_origins = ['{}']", origin));
  };
  for (const char* origin : {"https://a.example", "http://[::1]:3000", "tauri://localhost"})
    EXPECT_OK(resolve_origin(origin));
  for (const char* origin : {"a.example", "https://a.example/", "https://A.example", "null", "",
                             "https://*.example", "https://a.example:443", "https://", "*"}) {
    const auto resolved = resolve_origin(origin);
    ASSERT_FALSE(resolved) << origin;
    EXPECT_THAT(resolved.error().message, HasSubstr("cors_allowed_origins: "));
  }
}

}  // namespace
}  // namespace wakedb
