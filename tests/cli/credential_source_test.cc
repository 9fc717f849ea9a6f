// No test here makes a request.

#include "cli/credential_source.h"

#include <absl/strings/ascii.h>

#include <map>
#include <random>

#include "tests/support/assertions.h"

namespace wakedb {
namespace {

using Variables = std::map<std::string, std::string>;

// Returns the host of the selected source, or "none".
Result<std::string> SelectHost(const Variables& variables,
                               const CredentialSourceOptions& options = {}) {
  const auto get_variable = [&](const char* name) {
    return variables.contains(name) ? variables.at(name).c_str() : nullptr;
  };
  ASSIGN_OR_RETURN(const auto source, SelectCredentialSource(options, get_variable));
  return source ? source->endpoint.address.host : "none";
}

TEST(CredentialSource, UsesTheInstanceRoleOnlyIfAskedAndLast) {
  Variables variables = {{"AWS_EC2_METADATA_SERVICE_ENDPOINT", "http://127.0.0.3"}};
  EXPECT_EQ(SelectHost({}).value(), "none");
  EXPECT_EQ(SelectHost(variables).value(), "none");
  constexpr CredentialSourceOptions kOptions{.uses_instance_role = true};
  EXPECT_EQ(SelectHost(variables, kOptions).value(), "127.0.0.3");
  variables["AWS_EC2_METADATA_DISABLED"] = "TRUE";
  EXPECT_ERROR(SelectHost(variables, kOptions), ErrorCode::kInvalidArgument, "use_instance_role");
  variables["AWS_CONTAINER_CREDENTIALS_FULL_URI"] = "http://127.0.0.2/v1";
  EXPECT_EQ(SelectHost(variables, kOptions).value(), "127.0.0.2");
  variables["AWS_WEB_IDENTITY_TOKEN_FILE"] = "token";
  EXPECT_ERROR(SelectHost(variables), ErrorCode::kInvalidArgument, "AWS_ROLE_ARN");
  variables.insert({{"AWS_ROLE_ARN", "role"}, {"AWS_REGION", "eu-west-1"}});
  EXPECT_EQ(SelectHost(variables).value(), "sts.eu-west-1.amazonaws.com");
  EXPECT_EQ(SelectHost(variables, {.ignores_remote_endpoints = true}).value(), "none");
  variables["AWS_ACCESS_KEY_ID"] = "key";
  EXPECT_EQ(SelectHost(variables, kOptions).value(), "none");
}

TEST(CredentialSource, SendsAContainersTokenInClearTextOnlyToItsAgent) {
  EXPECT_ERROR(SelectHost({{"AWS_CONTAINER_CREDENTIALS_FULL_URI", "http://host.invalid/v1"}}),
               ErrorCode::kInvalidArgument, "https");
  EXPECT_ERROR(SelectHost({{"AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", ".host.invalid/v1"}}),
               ErrorCode::kInvalidArgument, "https");
  EXPECT_OK(SelectHost({{"AWS_CONTAINER_CREDENTIALS_FULL_URI", "https://host.invalid/v1"}}));
  EXPECT_OK(SelectHost({{"AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "/v2/credentials/id"}}));
}

TEST(CredentialSource, AcceptsOnlyUsableCredentialsFromDamagedResponses) {
  const std::pair<std::string, decltype(&ParseStsCredentials)> samples[] = {
      {"<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>"
       "<AccessKeyId>id</AccessKeyId><SecretAccessKey>SECRET</SecretAccessKey><SessionToken> a+b "
       "</SessionToken><Expiration>2030-01-01T00:00:00Z</Expiration></Credentials>"
       "</AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>",
       ParseStsCredentials},
      {R"({"AccessKeyId": "id", "SecretAccessKey": "SECRET", "Token": "a+b",
           "Expiration": "2030-01-01T00:00:00Z"})",
       ParseJsonCredentials}};
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (const auto& [sample, parse_body] : samples) {
    ASSERT_OK_AND_ASSIGN(const TemporaryCredentials intact, parse_body(sample));
    EXPECT_EQ(intact.credentials.session_token, "a+b");
    EXPECT_EQ(intact.expiry_time, std::chrono::sys_days(std::chrono::year(2030) / 1 / 1));
    for (int round = 0; round < 20000; ++round) {
      std::string body = sample;
      for (size_t count = 1 + random() % 3; count > 0; --count)
        body.replace(random() % body.size(), random() % 3, random() % 3,
                     static_cast<char>(random()));
      const Result<TemporaryCredentials> parsed = parse_body(body);
      if (!parsed) {
        ASSERT_FALSE(parsed.error().message.contains("SECRET"));
        continue;
      }
      const auto& [key_id, secret, token] = parsed->credentials;
      ASSERT_TRUE(!key_id.empty() && !secret.empty()) << body;
      ASSERT_TRUE(std::ranges::all_of(key_id + token, absl::ascii_isgraph)) << body;
    }
  }
}

}  // namespace
}  // namespace wakedb
