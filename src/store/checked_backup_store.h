#pragma once

#include <memory>

#include "store/object_store.h"

namespace wakedb {

// Returns a view of the scheduled `store` that writes nothing until the bucket has passed
// CheckConditionalWrites() and ReserveBackupBucket(). Until then, writes fail with kUnavailable.
// A node must start during an outage of `backup_store`, so a fiber repeats the checks until they
// pass, and this call fails only if the bucket proves unsuitable before `deadline`.
Result<std::shared_ptr<ObjectStore>> CreateCheckedBackupStore(std::shared_ptr<ObjectStore> store,
                                                              TimePoint deadline);

}  // namespace wakedb
