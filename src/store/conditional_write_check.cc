#include "store/conditional_write_check.h"

#include "runtime/sync.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

// MinIO with two equal server pools accepts both of two concurrent PUTs for a quarter of the keys.
constexpr size_t kRaceCount = 32;
constexpr size_t kWritersPerRace = 4;
constexpr size_t kMaxConcurrentRaces = 8;
constexpr size_t kReadCheckCount = 16;
constexpr Duration kRecheckTimeout = 30s;

std::unexpected<Error> MakeUnsupportedError(std::string_view defect, std::string_view key) {
  return MakeError(ErrorCode::kPreconditionFailed,
                   "the object store {} (key {}), so it cannot fence writers: use a store with "
                   "conditional writes, such as Amazon S3 or MinIO with one server pool",
                   defect, key);
}

Status CheckKey(ObjectStore& store, const std::string& key, const StoreContext& context) {
  const auto put_object = [&](std::string bytes, const PutCondition& condition) {
    return store.PutObject(key, ShareBytes(std::move(bytes)), condition, context);
  };
  // The stored bytes decide, because a refusal that follows a transient fault is kOutcomeUnknown.
  const auto check_refusal = [&](const PutCondition& condition, std::string_view defect) -> Status {
    const Result<std::string> result = put_object("overwritten", condition);
    ASSIGN_OR_RETURN(const StoredObject object, store.GetObject(key, std::nullopt, context));
    if (result || object.bytes != "replaced") return MakeUnsupportedError(defect, key);
    if (result.HasError(ErrorCode::kPreconditionFailed) ||
        result.HasError(ErrorCode::kOutcomeUnknown)) {
      return {};
    }
    return std::unexpected(result.error());
  };

  ASSIGN_OR_RETURN(const std::string etag, put_object("created", PutCondition::RequireAbsent()));
  const Result<std::string> replaced = put_object("replaced", PutCondition::RequireEtag(etag));
  if (replaced.HasError(ErrorCode::kPreconditionFailed)) {
    return MakeUnsupportedError("refuses If-Match with the current ETag", key);
  }
  RETURN_IF_ERROR(replaced);
  RETURN_IF_ERROR(check_refusal(PutCondition::RequireAbsent(), "ignores If-None-Match"));
  return check_refusal(PutCondition::RequireEtag(etag), "ignores If-Match");
}

// Returns the ETag of the only write that succeeded, or nothing if all were refused.
Result<std::optional<std::string>> RaceWrites(ObjectStore& store, const std::string& key,
                                              const PutCondition& condition,
                                              const StoreContext& context) {
  const std::string_view header_name =
      condition.kind == PutCondition::Kind::kAbsent ? "If-None-Match" : "If-Match";
  std::vector<std::string> etags;
  Status failure;
  TaskGroup writers;
  for (size_t index = 0; index < kWritersPerRace; ++index) {
    writers.SpawnTask([&, index] {
      // All contents differ, so that every write changes the ETag.
      Result<std::string> etag = store.PutObject(
          key, ShareBytes(fmt::format("{} {}", header_name, index)), condition, context);
      if (etag) {
        etags.push_back(*std::move(etag));
      } else if (!etag.HasError(ErrorCode::kPreconditionFailed)) {
        failure = std::unexpected(etag.error());
      }
    });
  }
  writers.JoinAll();
  if (etags.size() > 1) {
    return MakeUnsupportedError(fmt::format("accepts several concurrent PUTs with {}", header_name),
                                key);
  }
  if (!etags.empty()) return etags.front();
  RETURN_IF_ERROR(failure);
  return std::nullopt;
}

// A store can evaluate either condition without making it atomic with the write.
Status CheckConcurrentWrites(ObjectStore& store, const std::string& key,
                             const StoreContext& context) {
  ASSIGN_OR_RETURN(const auto etag, RaceWrites(store, key, PutCondition::RequireAbsent(), context));
  if (etag) RETURN_IF_ERROR(RaceWrites(store, key, PutCondition::RequireEtag(*etag), context));
  return {};
}

// A store can cache that a key is absent, or serve reads from a replica that lags.
Status CheckReadAfterWrite(ObjectStore& store, const std::string& key,
                           const StoreContext& context) {
  const Result<StoredObject> absent = store.GetObject(key, std::nullopt, context);
  if (!absent.HasError(ErrorCode::kNotFound)) RETURN_IF_ERROR(absent);
  PutCondition condition = PutCondition::RequireAbsent();
  for (const char* const bytes : {"created", "replaced"}) {
    // Without a condition, a late duplicate of the first PUT could undo the second.
    ASSIGN_OR_RETURN(const std::string etag,
                     store.PutObject(key, ShareBytes(bytes), condition, context));
    condition = PutCondition::RequireEtag(etag);
    const Result<StoredObject> object = store.GetObject(key, std::nullopt, context);
    if (!object.HasError(ErrorCode::kNotFound)) RETURN_IF_ERROR(object);
    if (!object || object->bytes != bytes)
      return MakeUnsupportedError("answers a GET with the state before a finished PUT", key);
  }
  return {};
}

std::string MakeTemporaryKey() {
  return MakePartitionedKey("checks/" + GenerateUniqueId().ToString());
}

Status CheckTemporaryKey(decltype(CheckKey)& check, ObjectStore& store, TimePoint deadline) {
  const StoreContext context{deadline, StorePriority::kCommit};
  const std::string key = MakeTemporaryKey();
  Status status = check(store, key, context);
  // An object that is left behind costs a few bytes, which is no reason to refuse to start.
  std::ignore = store.DeleteObject(key, context);
  return status;
}

}  // namespace

Status CheckConditionalWrites(ObjectStore& store, TimePoint deadline) {
  Status race_status;
  TaskGroup races;
  races.SpawnTask([&] {
    race_status = RunConcurrently(kRaceCount, kMaxConcurrentRaces, [&](size_t) {
      return CheckTemporaryKey(CheckConcurrentWrites, store, deadline);
    });
  });
  Status read_status;
  races.SpawnTask([&] {
    read_status = RunConcurrently(kReadCheckCount, kReadCheckCount, [&](size_t) {
      return CheckTemporaryKey(CheckReadAfterWrite, store, deadline);
    });
  });
  const Status status = CheckTemporaryKey(CheckKey, store, deadline);
  races.JoinAll();
  RETURN_IF_ERROR(status);
  return race_status ? read_status : race_status;
}

Error WaitForStoreDefect(ObjectStore& store, Duration interval) {
  while (true) {
    SleepFor(AddJitter(interval));
    if (store.IsOverloaded()) continue;
    const auto check_store = [&] {
      return CheckConditionalWrites(store, GetTime() + kRecheckTimeout);
    };
    if (!check_store().HasError(ErrorCode::kPreconditionFailed)) continue;
    if (Status confirmed = check_store(); confirmed.HasError(ErrorCode::kPreconditionFailed))
      return std::move(confirmed).error();
  }
}

Result<bool> RefusesSwapOfMissingKey(ObjectStore& store, TimePoint deadline) {
  const StoreContext context{deadline, StorePriority::kBackground};
  const std::string key = MakeTemporaryKey();
  const auto condition = PutCondition::RequireEtag('"' + GenerateUniqueId().ToString() + '"');
  const Result<std::string> etag = store.PutObject(key, ShareBytes("created"), condition, context);
  if (etag.HasError(ErrorCode::kPreconditionFailed)) return true;
  std::ignore = store.DeleteObject(key, context);
  RETURN_IF_ERROR(etag);
  return false;
}

}  // namespace wakedb
