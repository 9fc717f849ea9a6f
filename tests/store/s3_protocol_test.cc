// Nothing here opens a real socket.

#include "store/s3_location.h"
#include "store/s3_response.h"
#include "store/s3_signer.h"
#include "tests/http/echo_server.h"

namespace wakedb {
namespace {

using enum ErrorCode;
using testing::EndsWith;
using testing::HasSubstr;

// The inputs and signatures are the examples of Amazon's S3 API reference.
constexpr WallTime kExampleTime = std::chrono::sys_days(2013y / 5 / 24);

S3Signer MakeExampleSigner(std::string session_token = "") {
  return {S3Credentials{"AKIAIOSFODNN7EXAMPLE", "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY",
                        std::move(session_token)},
          "us-east-1"};
}

std::string GetAuthorization(S3Signer& signer, HttpRequest request, WallTime time = kExampleTime) {
  request.headers.emplace_back("host", "examplebucket.s3.amazonaws.com");
  signer.SignRequest(request, time);
  return std::string(*FindHeader(request.headers, "authorization"));
}

TEST(S3SignerTest, MatchesPublishedExamples) {
  S3Signer signer = MakeExampleSigner();
  // The cached key of another day must not be reused.
  EXPECT_THAT(GetAuthorization(signer, {.target = "/"}, kExampleTime - 1s),
              HasSubstr("/20130523/"));
  EXPECT_EQ(GetAuthorization(signer, {.target = "/test.txt", .headers = {{"range", "bytes=0-9"}}}),
            "AWS4-HMAC-SHA256 Credential=AKIAIOSFODNN7EXAMPLE/20130524/us-east-1/s3/aws4_request,"
            "SignedHeaders=host;range;x-amz-content-sha256;x-amz-date,"
            "Signature=f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41");
  EXPECT_THAT(GetAuthorization(signer, {.method = "PUT",
                                        .target = EncodePercent("/test$file.text", "/"),
                                        .headers = {{"date", "Fri, 24 May 2013 00:00:00 GMT"},
                                                    {"x-amz-storage-class", "REDUCED_REDUNDANCY"}},
                                        .body = "Welcome to Amazon S3."}),
              EndsWith("98ad721746da40c64f1a55b78f14c238d841ea1380cd77a1b5971af0ece108bd"));
  EXPECT_THAT(GetAuthorization(signer, {.target = "/?max-keys=2&prefix=J"}),
              EndsWith("34b48302e7b5fa45bde8084f4b7868a86f0a534bc59db6670ed5711ef69dc6f7"));
}

// The expected signatures were computed by botocore 1.43.11.
TEST(S3SignerTest, MatchesBotocoreWithASessionToken) {
  S3Signer signer = MakeExampleSigner("to/ken+=");
  EXPECT_THAT(
      GetAuthorization(signer, {"PUT", "/a%20b/%C3%A9%2B~//c", {{"if-match", "\"1-2\""}}, "body"}),
      EndsWith("9531f7e483bfa96b57e888edd86fe347dce5c002f998d24d3c13d9d2e3ed5444"));
  EXPECT_THAT(
      GetAuthorization(signer, {"PUT", "/copy", {{"x-amz-copy-source", "/examplebucket/a%20b"}}}),
      EndsWith("1970709a2d1c0b2094455d5895fcb32cd7b5be726624c70fe465f516fc1d8b1e"));
  EXPECT_THAT(
      GetAuthorization(
          signer,
          {"GET",
           "/?continuation-token=a%2Fb%2B%3D&encoding-type=url&list-type=2&max-keys=1000&prefix="}),
      EndsWith("da8e28a95dc62376e1aef991007a5c1c72526e7ec862f0877e7d06e04100bff4"));
  EXPECT_THAT(GetAuthorization(signer, {.target = "/"}), HasSubstr(";x-amz-security-token,"));
}

Result<S3Location> ResolveUrl(std::string_view url) {
  ASSIGN_OR_RETURN(const S3StoreOptions options, ParseS3Url(url));
  return ResolveS3Location(options);
}

TEST(S3LocationTest, ChoosesTheAddressingStyle) {
  const std::pair<std::string_view, std::string_view> cases[] = {
      {"s3://data", "data.s3.us-east-1.amazonaws.com"},
      {"s3://my.data/a?region=eu-west-1", "s3.eu-west-1.amazonaws.com/my.data"},
      {"s3://Old_Data", "s3.us-east-1.amazonaws.com/Old_Data"},
      {"s3://data?region=cn-north-1", "data.s3.cn-north-1.amazonaws.com.cn"},
      {"s3://data/a/b?endpoint=http://127.0.0.1:9000/", "127.0.0.1:9000/data"},
      {"s3://data?endpoint=https://[::1]/base", "[::1]/base/data"}};
  for (const auto& [url, expected] : cases) {
    ASSERT_OK_AND_ASSIGN(const S3Location location, ResolveUrl(url));
    EXPECT_EQ(location.host_header + location.bucket_path, expected);
  }
}

TEST(S3LocationTest, RejectsInvalidInput) {
  for (const char* url :
       {"", "data", "s3://", "s3://a:b@data", "s3://data//a", "s3://data/../a", "s3://data?zone=1",
        "s3://data?region=a/b", "s3://data--usw2-az1--x-s3", "s3://data?endpoint=ftp://a"}) {
    EXPECT_ERROR(ResolveUrl(url), kInvalidArgument) << url;
  }
  EXPECT_ERROR(ResolveUrl("s3://data/" + std::string(600, 'a')), kInvalidArgument, "512 bytes");
  EXPECT_ERROR(ResolveS3Location({.bucket = "data", .credentials = {"id"}}), kInvalidArgument,
               "AWS_SECRET_ACCESS_KEY");
  EXPECT_ERROR(ResolveS3Location({.bucket = "data", .credentials = {"id", "secret", "token\n"}}),
               kInvalidArgument, "AWS_SESSION_TOKEN");
}

TEST(S3LocationTest, UrlTakesPrecedenceOverTheEnvironment) {
  std::map<std::string, const char*> variables = {{"AWS_REGION", "b"},
                                                  {"AWS_ENDPOINT_URL", "general"},
                                                  {"AWS_ENDPOINT_URL_S3", "specific"},
                                                  {"AWS_SESSION_TOKEN", "token"}};
  ASSERT_OK_AND_ASSIGN(S3StoreOptions options, ParseS3Url("s3://data/x/y?region=a"));
  ApplyAwsEnvironment(options, [&](const char* name) { return variables[name]; });
  EXPECT_EQ(options.prefix, "x/y/");
  EXPECT_EQ(options.region, "a");
  EXPECT_EQ(options.endpoint, "specific");
  EXPECT_EQ(options.credentials.session_token, "token");
}

HttpResponse MakeErrorResponse(int status, std::string_view code) {
  return {status, {}, fmt::format("<?xml version=\"1.0\"?>\n<Error><Code>{}</Code></Error>", code)};
}

TEST(S3ResponseTest, ClassifiesErrors) {
  const std::tuple<int, std::string_view, ErrorCode, ErrorCode> cases[] = {
      {404, "NoSuchKey", kNotFound, kPreconditionFailed},
      {404, "NoSuchBucket", kInternal, kInternal},
      {404, "", kInternal, kInternal},
      {301, "PermanentRedirect", kInternal, kInternal},
      {307, "TemporaryRedirect", kUnavailable, kOutcomeUnknown},
      {400, "ExpiredToken", kUnavailable, kOutcomeUnknown},
      {400, "TokenRefreshRequired", kUnavailable, kOutcomeUnknown},
      {403, "AccessDenied", kInternal, kInternal},
      {400, "RequestTimeout", kUnavailable, kOutcomeUnknown},
      {409, "ConditionalRequestConflict", kUnavailable, kOutcomeUnknown},
      {460, "", kUnavailable, kOutcomeUnknown},
      {499, "ClientDisconnected", kUnavailable, kOutcomeUnknown},
      {500, "InternalError", kUnavailable, kOutcomeUnknown},
      {501, "NotImplemented", kInternal, kInternal},
      {400, "RequestLimitExceeded", kOverloaded, kOverloaded},
      {400, "PriorRequestNotComplete", kOverloaded, kOverloaded},
      {400, "TooManyRequestsException", kOverloaded, kOverloaded},
      {400, "KMS.ThrottlingException", kOverloaded, kOverloaded},
      {503, "SlowDown", kOverloaded, kOverloaded}};
  for (const auto& [status, code, expected_for_get, expected_for_cas] : cases) {
    const HttpResponse response = MakeErrorResponse(status, code);
    EXPECT_ERROR(ParseGetResponse(response, "key", {}), expected_for_get, code);
    EXPECT_ERROR(ParsePutResponse(response, "key", PutCondition::RequireEtag("1")),
                 expected_for_cas, "key");
    EXPECT_EQ(ParseDeleteResponse(response, "key").has_value(), code == "NoSuchKey");
  }
}

TEST(S3ResponseTest, CopyNeedsACompleteResult) {
  EXPECT_OK(ParseCopyResponse({200, {}, "  \n<CopyObjectResult></CopyObjectResult>"}, "key"));
  EXPECT_ERROR(ParseCopyResponse({200, {}, "<CopyObjectResult><ET"}, "key"), kOutcomeUnknown);
  EXPECT_ERROR(ParseCopyResponse(MakeErrorResponse(200, "InternalError"), "key"), kOutcomeUnknown);
  EXPECT_ERROR(ParseCopyResponse(MakeErrorResponse(200, "SlowDown"), "key"), kOverloaded);
}

TEST(S3ResponseTest, ErrorBodyOverridesStatus200ExceptInAGet) {
  HttpResponse response = MakeErrorResponse(200, "SlowDown");
  response.headers = {{"ETag", "1"}, {"Content-Length", std::to_string(response.body.size())}};
  EXPECT_ERROR(ParsePutResponse(response, "key", {}), kOverloaded);
  EXPECT_ERROR(ParseDeleteResponse(response, "key"), kOverloaded);
  EXPECT_ERROR(ParseListResponse(response, ""), kOverloaded);
  EXPECT_OK(ParseGetResponse(response, "key", {}));
}

TEST(S3ResponseTest, GetAcceptsOnlyTheRequestedBytes) {
  const auto parse_response = [](int status, const char* header, const char* value,
                                 const char* body) {
    return ParseGetResponse({status, {{"ETag", "1"}, {header, value}}, body}, "key",
                            ByteRange{2, 3});
  };
  EXPECT_EQ(parse_response(206, "Content-Range", "bytes 2-4/10", "234").value().bytes, "234");
  EXPECT_EQ(parse_response(206, "Content-Range", "bytes 2-3/4", "23").value().bytes, "23");
  EXPECT_EQ(parse_response(200, "Content-Length", "7", "0123456").value().bytes, "234");
  EXPECT_EQ(parse_response(416, "Content-Range", "bytes */1", "<Error/>").value().bytes, "");
  EXPECT_ERROR(parse_response(206, "Content-Range", "bytes 2-3/10", "23"), kUnavailable);
  EXPECT_ERROR(parse_response(206, "Content-Range", "bytes 0-2/10", "012"), kUnavailable);
  EXPECT_ERROR(parse_response(200, "Connection", "close", "012"), kUnavailable);
}

TEST(S3ResponseTest, ListDecodesKeysOnlyIfTheyAreEncoded) {
  const auto parse_page = [](std::string_view fields) {
    return ParseListResponse(
        {200,
         {},
         fmt::format("<ListBucketResult><Contents><Key>a+%2B&amp;</Key><Size>3</Size>"
                     "<LastModified>2013-05-24T00:00:00.250Z</LastModified></Contents>{}</"
                     "ListBucketResult>",
                     fields)},
        "a");
  };
  ASSERT_OK_AND_ASSIGN(
      const S3ListPage page,
      parse_page("<IsTruncated>false</IsTruncated><EncodingType>url</EncodingType>"));
  EXPECT_EQ(page.objects.at(0).key, "a +&");
  EXPECT_EQ(page.objects.at(0).modified_time, StoreTimestamp(kExampleTime + 250ms));
  EXPECT_ERROR(parse_page(""), kUnavailable, "IsTruncated");
  EXPECT_EQ(parse_page("<IsTruncated>false</IsTruncated>").value().objects.at(0).key, "a+%2B&");
  EXPECT_ERROR(parse_page("<IsTruncated>true</IsTruncated>"), kUnavailable,
               "NextContinuationToken");
  EXPECT_ERROR(parse_page("<Contents>"), kUnavailable);
}

TEST(S3CredentialsTest, ParsesOneProfileOfAFile) {
  const std::string text =
      "# comment\n[default]\naws_access_key_id = a\n"
      "[x.y]\r\naws_access_key_id=b\r\naws_secret_access_key = c/+\naws_session_token = d==\n";
  ASSERT_OK_AND_ASSIGN(const S3Credentials credentials, ParseCredentialsFile(text, "x.y"));
  EXPECT_THAT(credentials, testing::FieldsAre("b", "c/+", "d=="));
  EXPECT_ERROR(ParseCredentialsFile(text, "default"), kInvalidArgument, "aws_secret_access_key");
  EXPECT_ERROR(ParseCredentialsFile(text, "absent"), kInvalidArgument, "absent");
  EXPECT_ERROR(
      ParseCredentialsFile("[p]\naws_access_key_id=a # comment\naws_secret_access_key=b", "p"),
      kInvalidArgument, "aws_access_key_id of profile p");
  EXPECT_ERROR(
      ParseCredentialsFile("[p]\naws_access_key_id=a\naws_secret_access_key=b # comment", "p"),
      kInvalidArgument, "aws_secret_access_key of profile p");
  EXPECT_ERROR(ParseCredentialsFile("[default]\nsecret", "default"), kInvalidArgument, "line 2");
}

TEST(S3SignerTest, UsesRenewedCredentials) {
  const auto credentials = std::make_shared<RenewableCredentials>(S3Credentials{"old", "a", "b"});
  S3Signer signer(credentials, "us-east-1");
  EXPECT_THAT(GetAuthorization(signer, {.target = "/"}), HasSubstr("Credential=old/"));
  credentials->SetCredentials({"new", "c", "d"});
  S3Signer new_signer(S3Credentials{"new", "c", "d"}, "us-east-1");
  EXPECT_EQ(GetAuthorization(signer, {.target = "/"}),
            GetAuthorization(new_signer, {.target = "/"}));
}

TEST(S3StoreTest, SendsStartAfterOnlyIfItFollowsThePrefix) {
  const auto handle_request = [](HttpExchange& exchange) {
    const std::string_view query = exchange.GetRequest().query;
    const std::string_view key = query.contains("start-after") ? "a/sent" : "a/";
    exchange.SendResponse(
        200, {},
        fmt::format("<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>{}</Key>"
                    "<Size>0</Size><LastModified>2013-05-24T00:00:00Z</LastModified></Contents>"
                    "</ListBucketResult>",
                    key));
  };
  const auto send_requests = [](HttpServer&) {
    ASSERT_OK_AND_ASSIGN(
        const auto store,
        CreateS3Store({.bucket = "data", .endpoint = "http://" + kServerAddress.ToString()}));
    const auto list_objects = [&](const std::string& start_after) {
      return store->ListObjects("a/", start_after, 10, {kNoDeadline}).value().objects;
    };
    EXPECT_EQ(list_objects("a").at(0).key, "a/");
    EXPECT_THAT(list_objects("a/"), testing::IsEmpty());
    EXPECT_EQ(list_objects("a/b").at(0).key, "a/sent");
  };
  RunWithServer(send_requests, {}, handle_request);
}

TEST(S3StoreTest, SignsWithTheServerTimeAfterClockSkew) {
  size_t refusal_count = 0;
  const auto handle_request = [&](HttpExchange& exchange) {
    const HttpHeaderView headers[] = {{"Date", "Fri, 24 May 2013 00:00:00 GMT"}, {"ETag", "1"}};
    if (FindHeader(exchange.GetRequest().headers, "x-amz-date")->starts_with("20130524T0000")) {
      return exchange.SendResponse(200, headers, "");
    }
    ++refusal_count;
    exchange.SendResponse(403, headers, MakeErrorResponse(403, "RequestTimeTooSkewed").body);
  };
  const auto send_requests = [](HttpServer&) {
    ASSERT_OK_AND_ASSIGN(const auto store,
                         CreateS3Store({.bucket = "data",
                                        .endpoint = "http://" + kServerAddress.ToString(),
                                        .credentials = {"id", "secret"}}));
    EXPECT_OK(
        store->PutObject("key", ShareBytes("a"), PutCondition::RequireAbsent(), {kNoDeadline}));
    EXPECT_OK(store->GetObject("key", std::nullopt, {kNoDeadline}));
  };
  RunWithServer(send_requests, {}, handle_request);
  EXPECT_EQ(refusal_count, 1);
}

}  // namespace
}  // namespace wakedb
