#include "localstore/server.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <nlohmann/json.hpp>
#include <pugixml.hpp>
#include <random>

#include "http/client.h"
#include "localstore/certificate_chain.h"
#include "localstore/file.h"
#include "runtime/real/real_runtime.h"
#include "runtime/sync.h"
#include "tests/support/assertions.h"
#include "tests/support/temporary_directory.h"

namespace wakedb {
namespace {

class LocalStoreTest : public testing::Test {
 public:
  Result<std::unique_ptr<LocalStore>> StartStore() const {
    return StartLocalStore({.directory = directory_.GetPath(), .buckets = {"b", "d--az1--x-s3"}});
  }

  // Each call restarts the store on the same directory.
  void RunWithStore(const std::function<void()>& test_body) {
    RunOnRealRuntime({}, [&] {
      ASSERT_OK_AND_ASSIGN(const auto store, StartStore());
      client_ = CreateHttpClient({.address = store->GetAddress()}).value();
      test_body();
      client_.reset();
    });
  }

  Result<HttpResponse> TrySendRequest(const HttpRequest& request) {
    return client_->SendRequest(request, kNoDeadline);
  }
  HttpResponse SendRequest(const HttpRequest& request) { return TrySendRequest(request).value(); }
  int PutObject(const std::string& target, std::string_view body, HttpHeaders headers = {}) {
    return SendRequest({"PUT", target, std::move(headers), body}).status;
  }

  // Lists in pages of 3 and reads every object.
  std::map<std::string, std::string> ReadBucket() {
    std::map<std::string, std::string> objects;
    std::string token;
    do {
      pugi::xml_document page;
      page.load_string(SendRequest({"GET", "/b?list-type=2&max-keys=3&continuation-token=" + token})
                           .body.c_str());
      for (const pugi::xml_node object : page.first_child().children("Contents")) {
        const std::string key = object.child_value("Key");
        objects[key] = SendRequest({"GET", "/b/" + EncodePercent(key)}).body;
      }
      token = page.first_child().child_value("NextContinuationToken");
    } while (!token.empty());
    return objects;
  }

  uint64_t MeasureDiskUsage() const {
    uint64_t size = 0;
    for (const auto& entry :
         std::filesystem::directory_iterator(directory_.GetPath() / "extents")) {
      if (struct stat status{}; stat(entry.path().c_str(), &status) == 0)
        size += status.st_blocks * 512;
    }
    return size;
  }

  File OpenIndex() const { return File::Open(directory_.GetPath() / "index", O_RDWR).value(); }

 private:
  TemporaryDirectory directory_;
  std::unique_ptr<HttpClient> client_;
};

TEST_F(LocalStoreTest, DirectoryBucketNeedsASessionAndListsUnordered) {
  RunWithStore([&] {
    const std::string bucket = "/d--az1--x-s3";
    EXPECT_EQ(SendRequest({"GET", "/b?session"}).status, 501);
    pugi::xml_document document;
    document.load_string(SendRequest({"GET", bucket + "?session"}).body.c_str());
    const std::string token =
        document.first_child().child("Credentials").child_value("SessionToken");
    const HttpHeaders session = {{"x-amz-s3session-token", token}};
    EXPECT_EQ(PutObject(bucket + "/k/0", ""), 403);
    EXPECT_EQ(PutObject(bucket + "/k/0", "", {{"x-amz-s3session-token", "d--az1--x-s3/1"}}), 400);
    EXPECT_EQ(PutObject(bucket + "/k/0", "", {session[0], {"authorization", "a/b/s3/c"}}), 400);
    for (int index = 0; index < 10; ++index)
      ASSERT_EQ(PutObject(fmt::format("{}/k/{}", bucket, index), "", session), 200);
    EXPECT_EQ(PutObject(bucket + "/c", "", {session[0], {"x-amz-copy-source", bucket + "/k/0"}}),
              403);

    const auto list_objects = [&](const std::string& query) {
      return SendRequest({"GET", bucket + "?list-type=2&" + query, session});
    };
    EXPECT_EQ(list_objects("prefix=k").status, 400);
    EXPECT_EQ(list_objects("start-after=k").status, 501);
    document.load_string(list_objects("prefix=k/").body.c_str());
    std::vector<std::string> keys;
    for (const pugi::xml_node object : document.first_child().children("Contents"))
      keys.emplace_back(object.child_value("Key"));
    EXPECT_EQ(keys.size(), 10);
    EXPECT_FALSE(std::ranges::is_sorted(keys));
  });
}

TEST_F(LocalStoreTest, MatchesModelAcrossRestarts) {
  std::mt19937 random(1);
  const auto generate_key = [&] { return fmt::format("../a <&+/{}", random() % 12); };
  std::map<std::string, std::string> model;
  for (int round = 0; round < 4; ++round) {
    RunWithStore([&] {
      ASSERT_TRUE(ReadBucket() == model);
      for (int step = 0; step < 50; ++step) {
        const std::string key = generate_key();
        const std::string target = "/b/" + EncodePercent(key);
        if (random() % 2 == 0) {
          model[key].resize(std::array<size_t, 5>{0, 1, 4096, 70'000, 2'500'000}[random() % 5]);
          std::ranges::generate(model[key], std::ref(random));
          ASSERT_EQ(PutObject(target, model[key]), 200);
        } else if (const std::string source = generate_key(); model.contains(source)) {
          ASSERT_EQ(PutObject(target, "", {{"x-amz-copy-source", "/b/" + EncodePercent(source)}}),
                    200);
          model[key] = model[source];
        } else {
          ASSERT_EQ(SendRequest({"DELETE", target}).status, 204);
          model.erase(key);
        }
      }
      ASSERT_TRUE(ReadBucket() == model);
    });
  }
}

TEST_F(LocalStoreTest, AcceptsOneOfConcurrentConditionalWrites) {
  RunWithStore([&] {
    HttpHeaders condition = {{"If-None-Match", "*"}};
    for (int round = 0; round < 10; ++round) {
      std::vector<std::string> accepted_bodies;
      ASSERT_OK(RunConcurrently(32, 32, [&](size_t index) {
        // The unconditional write occupies the committer, so that the others share a batch.
        const std::string body = fmt::format("{} {}", round, index);
        if (index == 0) {
          PutObject("/b/other", body);
        } else if (PutObject("/b/k", body, condition) != 412) {
          accepted_bodies.push_back(body);
        }
        return Status();
      }));
      const HttpResponse response = SendRequest({"GET", "/b/k"});
      ASSERT_THAT(accepted_bodies, testing::ElementsAre(response.body));
      condition = {{"If-Match", std::string(*FindHeader(response.headers, "ETag"))}};
    }
  });
}

TEST_F(LocalStoreTest, DoesNotCountTheUnsentBytesOfACancelledGet) {
  RunWithStore([&] {
    constexpr size_t kBodyBytes = 32 * kMiB;
    PutObject("/b/k", std::string(kBodyBytes, 'x'));
    const std::stop_source stop_source;
    const auto cancel_request = [&](std::string_view) {
      stop_source.request_stop();
      return Status();
    };
    EXPECT_FALSE(TrySendRequest({.target = "/b/k",
                                 .response_sink = cancel_request,
                                 .stop_token = stop_source.get_token()}));
    const auto fetch_get_bytes = [&]() -> size_t {
      return nlohmann::json::parse(SendRequest({"GET", "/_stats"}).body)["get_bytes"];
    };
    const TimePoint deadline = GetTime() + 30s;
    while (fetch_get_bytes() == kBodyBytes && GetTime() < deadline) SleepFor(1ms);
    EXPECT_GT(fetch_get_bytes(), 0);
    EXPECT_LT(fetch_get_bytes(), kBodyBytes / 2);
  });
}

TEST_F(LocalStoreTest, ServesRangesAndCountsThem) {
  RunWithStore([&] {
    PutObject("/b/7/layers/k", "0123456789");
    for (const auto& [range, expected] : HttpHeaders{
             {"2-3", "23"}, {"8-99", "89"}, {"7-", "789"}, {"-1", "9"}, {"5-2", "0123456789"}}) {
      EXPECT_EQ(SendRequest({"GET", "/b/7/layers/k", {{"Range", "bytes=" + range}}}).body,
                expected);
    }
    EXPECT_EQ(FindHeader(SendRequest({"HEAD", "/b/7/layers/k"}).headers, "Content-Length"), "10");
    auto statistics = nlohmann::json::parse(SendRequest({"GET", "/_stats"}).body);
    EXPECT_EQ(statistics["get_count"], 6);
    EXPECT_EQ(statistics["kinds"]["layers"]["get_bytes"], 18);
    EXPECT_EQ(statistics["put_bytes"], 10);
    EXPECT_EQ(statistics["stored_bytes"], 10);
  });
}

TEST_F(LocalStoreTest, ReturnsS3ErrorCodes) {
  RunWithStore([&] {
    PutObject("/b/k", "x");
    const std::pair<HttpRequest, std::string> cases[] = {
        {{"GET", "/b/missing"}, "NoSuchKey"},
        {{"PUT", "/b/missing", {{"If-Match", "\"1\""}}}, "NoSuchKey"},
        {{"PUT", "/b/k", {{"x-amz-copy-source", "/b/missing"}}}, "NoSuchKey"},
        {{"PUT", "/c/k"}, "NoSuchBucket"},
        {{"PUT", "/.."}, "InvalidBucketName"},
        {{"PUT", "/b/" + std::string(1025, 'k')}, "KeyTooLongError"},
        {{"GET", "/b/%zz"}, "InvalidURI"},
        {{"GET", "/b/k", {{"Range", "bytes=1-"}}}, "InvalidRange"},
        {{"PUT", "/b/k?partNumber=1"}, "NotImplemented"},
        {{"GET", "/b?max-keys=x"}, "InvalidArgument"},
        {{"PUT", "/_profile", {}, "unknown"}, "InvalidArgument"}};
    for (const auto& [request, code] : cases) {
      EXPECT_THAT(SendRequest(request).body, testing::HasSubstr("<Code>" + code));
    }
    EXPECT_EQ(PutObject("/c", ""), 200);
    EXPECT_EQ(PutObject("/c/k", ""), 200);
    EXPECT_ERROR(StartStore(), ErrorCode::kAlreadyExists, "in use");
  });
}

TEST_F(LocalStoreTest, FreesSpaceButKeepsSharedExtents) {
  RunWithStore([&] {
    const std::string body(kMiB - 1, 'a');
    for (int count = 0; count < 66; ++count) {
      PutObject("/b/k", body);
      if (count == 5) PutObject("/b/copy", "", {{"x-amz-copy-source", "/b/k"}});
    }
    SendRequest({"DELETE", "/b/k"});
    while (MeasureDiskUsage() >= 2 * kMiB) SleepFor(50ms);
    EXPECT_TRUE(SendRequest({"GET", "/b/copy"}).body == body);
  });
}

TEST_F(LocalStoreTest, IgnoresTornIndexTailButRefusesEarlierDamage) {
  RunWithStore([&] { PutObject("/b/k", "x"); });
  const std::string index = OpenIndex().ReadAll().value();
  ASSERT_OK(OpenIndex().WriteAt(index.size(), index.substr(0, 12)));
  RunWithStore([&] { EXPECT_EQ(SendRequest({"GET", "/b/k"}).body, "x"); });
  ASSERT_OK(OpenIndex().WriteAt(0, index + "damage" + index));
  RunOnRealRuntime({}, [&] { EXPECT_ERROR(StartStore(), ErrorCode::kCorrupt, "index"); });
}

TEST_F(LocalStoreTest, AppliesFaultyWritesExactlyWhenNotRefused) {
  RunWithStore([&] {
    ASSERT_EQ(PutObject("/_profile", "faulty\n"), 200);
    // Each fault has a rate of 1%, so the probability that one never occurs is below 1e-12.
    std::vector<int> statuses(3000);
    ASSERT_OK(RunConcurrently(statuses.size(), 250, [&](size_t index) {
      const auto response = TrySendRequest({"PUT", fmt::format("/b/{}", index), {}, "xy"});
      statuses[index] = response ? response->status : 0;
      return Status();
    }));
    EXPECT_THAT(statuses, testing::IsSupersetOf({0, 200, 409, 500, 503}));
    const Status read_status = RunConcurrently(statuses.size(), 250, [&](size_t index) -> Status {
      RETURN_IF_ERROR(TrySendRequest({"GET", fmt::format("/b/{}", index)}));
      return {};
    });
    EXPECT_ERROR(read_status, ErrorCode::kOutcomeUnknown, "before the end of the HTTP body");

    PutObject("/_profile", "local");
    for (size_t index = 0; index < statuses.size(); ++index) {
      const HttpRequest request = {"GET", fmt::format("/b/{}", index)};
      while (statuses[index] == 0 && SendRequest(request).status == 404) SleepFor(50ms);
      EXPECT_EQ(SendRequest(request).status, statuses[index] <= 200 ? 200 : 404);
    }
  });
}

TEST_F(LocalStoreTest, IgnoresOnlyTheBlockedAccessKey) {
  RunWithStore([&] {
    const auto make_put = [](const std::string& access_key) {
      return HttpRequest{
          "PUT",
          "/b/" + access_key,
          {{"Authorization", "AWS4-HMAC-SHA256 Credential=" + access_key + "/date"}}};
    };
    ASSERT_EQ(PutObject("/_blocked_access_key", "one"), 200);
    EXPECT_FALSE(TrySendRequest(make_put("one")));
    EXPECT_EQ(SendRequest({"GET", "/b/one"}).status, 404);
    EXPECT_EQ(SendRequest(make_put("one2")).status, 200);
    ASSERT_EQ(PutObject("/_blocked_access_key", ""), 200);
    EXPECT_EQ(SendRequest(make_put("one")).status, 200);
  });
}

TEST_F(LocalStoreTest, ProfileS3NeedsHttps) {
  RunWithStore([&] { EXPECT_EQ(PutObject("/_profile", "s3"), 400); });
}

TEST(LocalStoreTlsTest, ClosesConnectionsAfter100RequestsAndKeepsItsRootAcrossRestarts) {
  const TemporaryDirectory directory;
  std::shared_ptr<TlsContext> tls;
  for (int start_count = 0; start_count < 2; ++start_count) {
    RunOnRealRuntime({}, [&] {
      ASSERT_OK_AND_ASSIGN(const auto store,
                           StartLocalStore({.directory = directory.GetPath(),
                                            .tls_address = Address{"127.0.0.1", 0},
                                            .profile = "s3"}));
      if (!tls)
        tls = CreateTlsContext({.ca_file = GetStoreAuthorityPath(directory.GetPath())}).value();
      const auto client =
          CreateHttpClient({.uses_tls = true, .address = store->GetTlsAddress()}, {.tls = tls})
              .value();
      for (int number = 1; number <= 201; ++number) {
        ASSERT_OK_AND_ASSIGN(const auto response,
                             client->SendRequest({"GET", "/_stats"}, kNoDeadline));
        EXPECT_EQ(FindHeader(response.headers, "Connection") == "close", number % 100 == 0);
        EXPECT_EQ(nlohmann::json::parse(response.body)["handshake_count"], (number + 99) / 100);
      }
    });
  }
}

}  // namespace
}  // namespace wakedb
