// The ObjectStore contract, checked against every backend.

#include "localstore/server.h"
#include "runtime/real/real_runtime.h"
#include "store/conditional_write_check.h"
#include "tests/store/minio_server.h"
#include "tests/store/store_test_support.h"
#include "tests/support/temporary_directory.h"

namespace wakedb {
namespace {

using enum ErrorCode;
using testing::ElementsAre;

class ConformanceTest : public testing::TestWithParam<std::string> {
 protected:
  void RunWithStore(const std::function<void(ObjectStore&)>& body) {
    if (IsMinio() && !std::filesystem::exists(MinioServer::kExecutablePath)) {
      GTEST_SKIP() << MinioServer::kExecutablePath << " is not installed";
    }
    const TemporaryDirectory directory;
    MinioServer minio;
    RunOnRealRuntime({}, [&] {
      if (GetParam() == "Memory") return body(*CreateMemoryStore());
      std::unique_ptr<LocalStore> local_store;
      if (IsMinio()) {
        ASSERT_OK_AND_ASSIGN(options_,
                             minio.StartWithBucket(directory.GetPath(), GetParam() == "MinioTls"));
      } else {
        const bool is_directory = GetParam() == "DirectoryBucket";
        const std::string bucket = is_directory ? "bucket--use1-az4--x-s3" : "bucket";
        ASSERT_OK_AND_ASSIGN(
            local_store, StartLocalStore({.directory = directory.GetPath(), .buckets = {bucket}}));
        options_ = {.bucket = bucket,
                    .endpoint = local_store->GetUrl(),
                    .allows_directory_bucket = is_directory};
        if (is_directory) options_.credentials = {"id", "secret", "token"};
      }
      options_.prefix = "test prefix/";
      ASSERT_OK_AND_ASSIGN(const auto store, CreateS3Store(options_));
      body(*store);
    });
  }

  static bool IsMinio() { return GetParam().starts_with("Minio"); }

  S3StoreOptions options_;
};

TEST_P(ConformanceTest, ReadsRanges) {
  RunWithStore([](ObjectStore& store) {
    EXPECT_ERROR(store.GetObject("key", {}, MakeContext()), kNotFound, "key");
    EXPECT_EQ(GetText(store, "key", ByteRange{0, 0}), "NOT_FOUND");
    ASSERT_OK(PutText(store, "key", "0123456789"));
    ASSERT_OK(PutText(store, "empty", ""));
    const std::pair<std::optional<ByteRange>, std::string_view> cases[] = {
        {std::nullopt, "0123456789"},
        {{{2, 3}}, "234"},
        {{{8, 100}}, "89"},
        {{{9, UINT64_MAX}}, "9"},
        {{{0, 1}}, "0"},
        {{{3, 0}}, ""},
        {{{10, 1}}, ""},
        {{{UINT64_MAX, 5}}, ""}};
    for (const auto& [range, expected] : cases) {
      EXPECT_EQ(GetText(store, "key", range), expected);
      EXPECT_EQ(GetText(store, "empty", range), "");
    }
  });
}

TEST_P(ConformanceTest, CopiesAndDeletesALargeObject) {
  RunWithStore([](ObjectStore& store) {
    std::string bytes;
    for (uint64_t i = 0; i < kMiB; ++i) AppendFixed(bytes, i);
    EXPECT_ERROR(store.CopyObject("a b+%?", "copy", MakeContext()), kNotFound);
    ASSERT_OK(PutText(store, "a b+%?", bytes));
    EXPECT_OK(store.CopyObject("a b+%?", "copy", MakeContext()));
    for (int i = 0; i < 2; ++i) EXPECT_OK(store.DeleteObject("a b+%?", MakeContext()));
    EXPECT_EQ(GetText(store, "a b+%?"), "NOT_FOUND");
    EXPECT_TRUE(GetText(store, "copy") == bytes);
    // A server may answer, and close the connection, before it has read the body.
    EXPECT_ERROR(PutText(store, "copy", bytes, PutCondition::RequireAbsent()), kPreconditionFailed);
  });
}

TEST_P(ConformanceTest, ExactlyOneConditionalWriteWins) {
  RunWithStore([](ObjectStore& backend) {
    const auto store = CreateScheduledStore({std::shared_ptr<void>(), &backend});
    EXPECT_OK(CheckConditionalWrites(*store, MakeContext().deadline));
    PutCondition condition = PutCondition::RequireAbsent();
    for (int round = 0; round < 10; ++round) {
      std::vector<StoredObject> winners;
      ASSERT_OK(RunConcurrently(8, 8, [&](size_t index) -> Status {
        const std::string bytes = fmt::format("{}/{}", round, index);
        const Result<std::string> etag = PutText(*store, "key", bytes, condition);
        if (etag) winners.push_back({bytes, *etag});
        return {};
      }));
      ASSERT_OK_AND_ASSIGN(const StoredObject object, store->GetObject("key", {}, MakeContext()));
      ASSERT_THAT(winners, ElementsAre(testing::FieldsAre(object.bytes, object.etag)));
      condition = PutCondition::RequireEtag(object.etag);
    }
  });
}

// MinIO closes the connection after a 412 without saying so.
TEST_P(ConformanceTest, RefusalsAreDefinite) {
  RunWithStore([](ObjectStore& store) {
    ASSERT_OK_AND_ASSIGN(const std::string stale_etag, PutText(store, "key", "first"));
    ASSERT_OK(PutText(store, "key", "second"));
    for (int i = 0; i < 50; ++i) {
      for (const PutCondition& condition :
           {PutCondition::RequireAbsent(), PutCondition::RequireEtag(stale_etag),
            PutCondition::RequireEtag("")}) {
        ASSERT_TRUE(IsError(PutText(store, "key", "third", condition), kPreconditionFailed, "key"));
      }
    }
    EXPECT_EQ(GetText(store, "key"), "second");
  });
}

TEST_P(ConformanceTest, ListsKeysWithSpecialCharacters) {
  RunWithStore([](ObjectStore& store) {
    const std::vector<std::string> keys = {"k/\"'",  "k/%2F", "k/<&>", "k/a b",
                                           "k/a#?=", "k/a+b", "k/é"};
    for (const std::string& key : keys) ASSERT_OK(PutText(store, key, key));
    ASSERT_OK_AND_ASSIGN(const std::string etag, PutText(store, "other", "123"));
    ASSERT_OK_AND_ASSIGN(ObjectListing listing, store.ListObjects("k/", "", 100, MakeContext()));
    EXPECT_EQ(GetKeys(listing), keys);
    ASSERT_OK_AND_ASSIGN(listing, store.ListObjects("k/a", "k/a b", 100, MakeContext()));
    EXPECT_THAT(GetKeys(listing), ElementsAre("k/a#?=", "k/a+b"));
    ASSERT_OK_AND_ASSIGN(listing, store.ListObjects("k/", "z", 100, MakeContext()));
    EXPECT_THAT(GetKeys(listing), ElementsAre());
    ASSERT_OK_AND_ASSIGN(listing, store.ListObjects("o", "a", 100, MakeContext()));
    ASSERT_THAT(listing.objects, ElementsAre(testing::FieldsAre("other", 3, etag, testing::_)));
    EXPECT_LT(std::chrono::abs(listing.objects[0].modified_time.GetEarliestTime() - GetWallTime()),
              1h);
  });
}

TEST_P(ConformanceTest, ListsAcrossPages) {
  RunWithStore([](ObjectStore& store) {
    ASSERT_OK(RunConcurrently(1100, 32, [&](size_t index) -> Status {
      RETURN_IF_ERROR(PutText(store, fmt::format("k/{:04}", index), ""));
      return {};
    }));
    for (const size_t max_count : {0, 1, 1050, 5000}) {
      ASSERT_OK_AND_ASSIGN(const ObjectListing listing,
                           store.ListObjects("k/", "k/0009", max_count, MakeContext()));
      ASSERT_EQ(listing.objects.size(), std::min<size_t>(max_count, 1090));
      EXPECT_EQ(listing.is_truncated, max_count < 1090);
      for (size_t i = 0; i < listing.objects.size(); ++i)
        ASSERT_EQ(listing.objects[i].key, fmt::format("k/{:04}", i + 10));
    }
  });
}

TEST_P(ConformanceTest, MisconfigurationIsNeverAbsence) {
  if (GetParam() == "Memory") GTEST_SKIP() << "the memory store has no configuration";
  RunWithStore([&](ObjectStore&) {
    const auto get_object_with = [&](std::string& field, std::string value) {
      field.swap(value);
      const auto store = CreateS3Store(options_).value();
      field.swap(value);
      return store->GetObject("key", {}, MakeContext());
    };
    EXPECT_ERROR(get_object_with(options_.bucket, "missing"), kInternal, "NoSuchBucket");
    if (!IsMinio()) return;
    EXPECT_ERROR(get_object_with(options_.credentials.secret_access_key, "wrong"), kInternal,
                 "SignatureDoesNotMatch");
    if (GetParam() != "MinioTls") return;
    EXPECT_ERROR(get_object_with(options_.ca_file, ""), kUnavailable, "certificate");
  });
}

INSTANTIATE_TEST_SUITE_P(Backends, ConformanceTest,
                         testing::Values("Memory", "LocalStore", "DirectoryBucket", "Minio",
                                         "MinioTls"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace wakedb
