#include "store/conditional_write_check.h"
#include "store/delayed_store.h"
#include "store/partitioned_keys.h"
#include "tests/store/store_test_support.h"
#include "tests/support/forwarding_store.h"

namespace wakedb {
namespace {

TEST(MemoryStoreTest, LateWriteLandsAfterItsFailure) {
  RunWithStores([](MemoryStore& bucket, ObjectStore&) {
    ScriptBehaviors(bucket, {{.fault = StoreFault::kLateWrite, .late_write_delay = 3s}});
    EXPECT_ERROR(PutText(bucket, "key", "late"), ErrorCode::kOutcomeUnknown, "key");
    EXPECT_EQ(GetText(bucket, "key"), "NOT_FOUND");
    SleepFor(4s);
    EXPECT_EQ(GetText(bucket, "key"), "late");
  });
}

TEST(MemoryStoreTest, WriteOutlivesItsKilledSender) {
  RunSimulation(1, [](Simulation& simulation) {
    const auto bucket = CreateMemoryStore();
    bucket->SetInterceptor([](const InterceptedRequest&, RequestBehavior&) { SleepFor(1s); });
    SimulatedProcess& sender = simulation.StartProcess("sender", [&] {
      std::ignore = PutText(*bucket, "key", "value");
      ADD_FAILURE() << "a killed process ran";
    });
    SleepFor(100ms);
    sender.Kill();
    EXPECT_EQ(GetText(*bucket, "key"), "value");
  });
}

TEST(DelayedStoreTest, AddsOneRoundTrip) {
  RunSimulation(1, [](Simulation&) {
    const auto store = CreateDelayedStore(CreateMemoryStore(), 100ms);
    const TimePoint start_time = GetTime();
    EXPECT_OK(PutText(*store, "key", "value"));
    EXPECT_NEAR(ToMilliseconds(GetTime() - start_time), 100, 2);
    EXPECT_ERROR(store->GetObject("key", {}, {GetTime() + 80ms}), ErrorCode::kTimeout);
  });
}

TEST(PartitionedKeysTest, PagingReturnsEveryPathInOrder) {
  RunWithStores([](MemoryStore& bucket, ObjectStore&) {
    std::vector<std::string> expected_paths;
    for (int i = 100; i < 300; ++i) {
      expected_paths.push_back(fmt::format("manifests/{}", i));
      ASSERT_OK(PutText(bucket, MakePartitionedKey(expected_paths.back()), ""));
      ASSERT_OK(PutText(bucket, MakePartitionedKey(fmt::format("other/{}", i)), ""));
    }
    for (const size_t page_size : {1, 7, 200, 1000}) {
      std::vector<std::string> paths;
      for (ObjectListing page{.is_truncated = true}; page.is_truncated;) {
        ASSERT_OK_AND_ASSIGN(
            page, ListPartitionedPaths(bucket, "manifests/", paths.empty() ? "" : paths.back(),
                                       page_size, MakeContext()));
        std::ranges::copy(GetKeys(page), std::back_inserter(paths));
      }
      EXPECT_EQ(paths, expected_paths);
    }
  });
}

class ConditionIgnoringStore final : public ForwardingStore {
 public:
  explicit ConditionIgnoringStore(PutCondition::Kind ignored_kind) : ignored_kind_(ignored_kind) {}

  Result<std::string> PutObject(const std::string& key, SharedBytes bytes,
                                const PutCondition& condition,
                                const StoreContext& context) override {
    return ForwardingStore::PutObject(
        key, bytes, condition.kind == ignored_kind_ ? PutCondition() : condition, context);
  }

 private:
  const PutCondition::Kind ignored_kind_;
};

TEST(ConditionalWriteCheckTest, RefusesAStoreThatIgnoresACondition) {
  RunSimulation(1, [](Simulation&) {
    for (const auto& [kind, expected_message] :
         {std::pair{PutCondition::Kind::kAbsent, "ignores If-None-Match"},
          {PutCondition::Kind::kEtagMatches, "ignores If-Match"}}) {
      ConditionIgnoringStore store(kind);
      EXPECT_ERROR(CheckConditionalWrites(store, kNoDeadline), ErrorCode::kPreconditionFailed,
                   expected_message);
    }
  });
}

// Evaluates one kind of condition when a request arrives, and writes later.
class NonAtomicStore final : public ForwardingStore {
 public:
  explicit NonAtomicStore(PutCondition::Kind kind) : kind_(kind) {}

  Result<std::string> PutObject(const std::string& key, SharedBytes bytes,
                                const PutCondition& condition,
                                const StoreContext& context) override {
    if (condition.kind != kind_) return ForwardingStore::PutObject(key, bytes, condition, context);
    if (GetObject(key, std::nullopt, context).value_or(StoredObject()).etag != condition.etag)
      return MakeError(ErrorCode::kPreconditionFailed, "PUT {}: 412", key);
    SleepFor(10ms);
    return ForwardingStore::PutObject(key, bytes, {}, context);
  }

 private:
  const PutCondition::Kind kind_;
};

TEST(ConditionalWriteCheckTest, RefusesAStoreWhoseConditionIsNotAtomic) {
  RunSimulation(1, [](Simulation&) {
    for (const auto& [kind, expected_message] :
         {std::pair{PutCondition::Kind::kAbsent, "concurrent PUTs with If-None-Match"},
          {PutCondition::Kind::kEtagMatches, "concurrent PUTs with If-Match"}}) {
      NonAtomicStore store(kind);
      EXPECT_ERROR(CheckConditionalWrites(store, kNoDeadline), ErrorCode::kPreconditionFailed,
                   expected_message);
    }
  });
}

TEST(ConditionalWriteCheckTest, ToleratesTransientFaults) {
  RunWithStores([](MemoryStore& bucket, ObjectStore& store) {
    bucket.SetProfile("faulty");
    for (int i = 0; i < 500; ++i) ASSERT_OK(CheckConditionalWrites(store, GetTime() + 30s));
  });
}

}  // namespace
}  // namespace wakedb
