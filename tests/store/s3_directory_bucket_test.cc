// Nothing here opens a real socket. conformance_test.cc covers the listings.

#include <random>

#include "runtime/sync.h"
#include "store/s3_location.h"
#include "store/s3_response.h"
#include "store/s3_signer.h"
#include "tests/http/echo_server.h"

namespace wakedb {
namespace {

using enum ErrorCode;

Result<S3Location> ResolveDirectoryUrl(std::string_view url) {
  ASSIGN_OR_RETURN(const S3StoreOptions options, ParseS3Url(url, /*allows_directory_bucket=*/true));
  return ResolveS3Location(options);
}

TEST(DirectoryBucketTest, UsesTheZonalEndpoint) {
  ASSERT_OK_AND_ASSIGN(const S3Location location,
                       ResolveDirectoryUrl("s3://a--b--usw2-az1--x-s3/c?region=us-west-2"));
  EXPECT_EQ(location.host_header + location.bucket_path,
            "a--b--usw2-az1--x-s3.s3express-usw2-az1.us-west-2.amazonaws.com");
  for (const char* url : {"s3://a--x-s3", "s3://a.b--az1--x-s3", "s3://a--az1--xa-s3"})
    EXPECT_ERROR(ResolveDirectoryUrl(url), kInvalidArgument, "base--zone--x-s3");
  EXPECT_ERROR(ParseS3Url("s3://a--az1--x-s3"), kInvalidArgument, "cache_store");
}

// The expected signature was computed by botocore 1.43.11.
TEST(DirectoryBucketTest, SignsLikeBotocore) {
  S3Signer signer(
      std::make_shared<RenewableCredentials>(S3Credentials{
          "AKIAIOSFODNN7EXAMPLE", "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY", "to/ken+="}),
      "us-east-1", kDirectorySessionScheme);
  HttpRequest request{
      .target = "/a/b",
      .headers = {{"host", "examplebucket.s3.amazonaws.com"}, {"range", "bytes=0-9"}}};
  // A request is signed again after clock skew.
  for (int index = 0; index < 2; ++index)
    signer.SignRequest(request, std::chrono::sys_days(2013y / 5 / 24));
  EXPECT_TRUE(FindHeader(request.headers, "authorization")
                  ->ends_with("ba2bf7c45e20f955b31a3518cbd1c49d4381986383e01801d300f07792a2fee3"));
}

std::string FormatSession(std::string_view token) {
  return fmt::format(
      "<CreateSessionResult><Credentials><SessionToken>{}</SessionToken><SecretAccessKey>s"
      "</SecretAccessKey><AccessKeyId>k</AccessKeyId></Credentials></CreateSessionResult>",
      token);
}

TEST(DirectoryBucketTest, RejectsMalformedSessions) {
  EXPECT_OK(ParseSessionResponse({200, {}, FormatSession("a")}));
  for (const std::string& body : {FormatSession(""), FormatSession("a\r\nb: c"), std::string("<")})
    EXPECT_ERROR(ParseSessionResponse({200, {}, body}), kUnavailable, "Credentials");
}

TEST(DirectoryBucketTest, MutatedSessionIsRejectedOrSafeInAHeader) {
  std::mt19937 random(1);
  size_t accepted_count = 0;
  for (int round = 0; round < 20'000; ++round) {
    std::string body = FormatSession("token&#65;token");
    body.replace(random() % body.size(), random() % 3, random() % 3, static_cast<char>(random()));
    const Result<S3Credentials> credentials = ParseSessionResponse({200, {}, body});
    if (!credentials) continue;
    ++accepted_count;
    ASSERT_EQ((credentials->access_key_id + credentials->session_token).find_first_of(" \r\n"),
              std::string::npos);
  }
  EXPECT_GT(accepted_count, 0);
}

class S3SessionTest : public testing::Test {
 protected:
  static constexpr Duration kCreationDelay = 200ms;

  void RunWithBucket(const std::function<void()>& body) {
    const auto send_requests = [&](HttpServer&) {
      const auto store = CreateS3Store({.bucket = "data--az1--x-s3",
                                        .endpoint = "http://" + kServerAddress.ToString(),
                                        .credentials = {"id", "secret"},
                                        .allows_directory_bucket = true})
                             .value();
      store_ = store.get();
      body();
    };
    RunWithServer(send_requests, {}, [&](HttpExchange& exchange) { HandleRequest(exchange); });
  }

  Status GetObject() {
    RETURN_IF_ERROR(store_->GetObject("key", std::nullopt, {GetTime() + 10s}));
    return {};
  }

  // By token.
  std::map<std::string, TimePoint, std::less<>> expiry_times_;
  size_t creation_count_ = 0;
  int creation_status_ = 200;

 private:
  void HandleRequest(HttpExchange& exchange) {
    if (exchange.GetRequest().query == "session=") {
      const std::string token = std::to_string(++creation_count_);
      expiry_times_[token] = GetTime() + 5min;
      SleepFor(kCreationDelay);
      return exchange.SendResponse(creation_status_, {}, FormatSession(token));
    }
    const auto entry = expiry_times_.find(
        FindHeader(exchange.GetRequest().headers, "x-amz-s3session-token").value_or(""));
    if (entry == expiry_times_.end() || GetTime() >= entry->second)
      return exchange.SendResponse(400, {}, "<Error><Code>ExpiredToken</Code></Error>");
    const HttpHeaderView headers[] = {{"ETag", "1"}};
    exchange.SendResponse(200, headers, "");
  }

  ObjectStore* store_ = nullptr;
};

TEST_F(S3SessionTest, OnlyTheFirstRequestsWaitForASession) {
  RunWithBucket([&] {
    EXPECT_OK(RunConcurrently(20, 20, [&](size_t) { return GetObject(); }));
    EXPECT_EQ(creation_count_, 1);
    for (const TimePoint end_time = GetTime() + 20min; GetTime() < end_time; SleepFor(2s)) {
      const TimePoint start_time = GetTime();
      ASSERT_OK(GetObject());
      ASSERT_LT(GetTime() - start_time, kCreationDelay);
    }
    EXPECT_EQ(creation_count_, 7);
    SleepFor(1h);
    EXPECT_OK(GetObject());
    EXPECT_EQ(creation_count_, 8);
  });
}

TEST_F(S3SessionTest, KeepsTheSessionWhileRenewalsFail) {
  RunWithBucket([&] {
    ASSERT_OK(GetObject());
    creation_status_ = 403;
    SleepFor(4min);
    for (int index = 0; index < 100; ++index, SleepFor(10ms)) ASSERT_OK(GetObject());
    EXPECT_LE(creation_count_, 6);
    SleepFor(1min);
    EXPECT_ERROR(GetObject(), kInternal, "?session");
    creation_status_ = 200;
    SleepFor(1s);
    EXPECT_OK(GetObject());
  });
}

TEST_F(S3SessionTest, ReplacesARefusedSessionOnce) {
  RunWithBucket([&] {
    ASSERT_OK(GetObject());
    SleepFor(1s);
    expiry_times_.clear();
    EXPECT_ERROR(RunConcurrently(20, 20, [&](size_t) { return GetObject(); }), kUnavailable);
    EXPECT_OK(GetObject());
    EXPECT_EQ(creation_count_, 2);
  });
}

}  // namespace
}  // namespace wakedb
