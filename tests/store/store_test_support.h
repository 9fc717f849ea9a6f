#pragma once

#include "runtime/simulation/simulation.h"
#include "runtime/sync.h"
#include "store/memory_store.h"
#include "store/scheduled_store.h"
#include "tests/support/assertions.h"

namespace wakedb {

inline StoreContext MakeContext(StorePriority priority = StorePriority::kQuery,
                                uint64_t tenant = 0) {
  return {GetTime() + 120s, priority, tenant};
}

inline Result<std::string> PutText(ObjectStore& store, const std::string& key, std::string text,
                                   const PutCondition& condition = {}) {
  return store.PutObject(key, ShareBytes(std::move(text)), condition, MakeContext());
}

// Returns the bytes, or the name of the error code.
inline std::string GetText(ObjectStore& store, const std::string& key,
                           std::optional<ByteRange> range = std::nullopt) {
  const Result<StoredObject> object = store.GetObject(key, range, MakeContext());
  return object ? object->bytes : std::string(GetErrorCodeName(object.error().code));
}

inline std::vector<std::string> GetKeys(const ObjectListing& listing) {
  std::vector<std::string> keys(listing.objects.size());
  std::ranges::transform(listing.objects, keys.begin(), &ObjectInfo::key);
  return keys;
}

// Runs `body` in a simulation, with a memory store and a scheduled store on top of it.
inline void RunWithStores(const std::function<void(MemoryStore& bucket, ObjectStore& store)>& body,
                          const StoreSchedulerOptions& options = {}) {
  RunSimulation(1, [&](Simulation&) {
    const auto bucket = CreateMemoryStore();
    body(*bucket, *CreateScheduledStore(bucket, options));
  });
}

// Applies `behaviors` to the next requests, in order.
inline void ScriptBehaviors(MemoryStore& bucket, std::vector<RequestBehavior> behaviors) {
  bucket.SetInterceptor([behaviors = std::move(behaviors), index = size_t{0}](
                            const InterceptedRequest&, RequestBehavior& behavior) mutable {
    if (index < behaviors.size()) behavior = behaviors[index++];
  });
}

}  // namespace wakedb
