#pragma once

// The messages on the one replication channel from a replicas' node to an owner's node (F3).

#include <string>
#include <variant>
#include <vector>

#include "log/record.h"
#include "storage/stored_snapshot.h"
#include "storage/usage.h"

namespace wakedb {

// Chosen by the replicas' node, and never reused on a channel.
using SubscriptionId = uint64_t;

// Subscribes to the database's current epoch on the receiving node.
struct SubscribeMessage {
  SubscriptionId id = 0;
  std::string database_name;
  DatabaseId database_id;
  Lsn applied_lsn = 0;
  // The owner refuses a replica that does not know of the last revocation (R3).
  WallTime revocation_time;
  // SnapshotLineage::storage_id. The owner refuses a replica that reads other layers (M6).
  StorageId storage_id;
  // Of the replica's last manifest. The owner of a later epoch refuses it, because the settings may
  // have changed in between.
  std::optional<Epoch> observed_epoch;

  WAKEDB_FIELDS(id, database_name, database_id, applied_lsn)
  WAKEDB_FIELDS_V2(revocation_time, storage_id)
  WAKEDB_FIELDS_V5(observed_epoch)
};

// Either side can end a subscription. No later probe reply covers it.
struct EndMessage {
  SubscriptionId id = 0;

  WAKEDB_FIELDS(id)
};

struct ProbeMessage {
  // On the sender's clock. The owner only echoes it.
  Duration send_time{};
  // The subscriptions whose applied LSN has changed since the previous probe.
  std::vector<std::pair<SubscriptionId, Lsn>> applied_lsns;
  // F7.
  WallTime send_wall_time;

  WAKEDB_FIELDS(send_time, applied_lsns)
  WAKEDB_FIELDS_V4(send_wall_time)
};

// Every subscription that has had an update, and is not listed, is fresh as of the probe.
struct ProbeReplyMessage {
  Duration probe_send_time{};
  // In ascending order.
  std::vector<SubscriptionId> excluded_ids;
  // F7: the earliest end of the leases that prove this.
  WallTime lease_expiry;

  WAKEDB_FIELDS(probe_send_time, excluded_ids)
  WAKEDB_FIELDS_V4(lease_expiry)
};

struct UpdateMessage {
  SubscriptionId id = 0;
  // A zstd frame of an optional StoredSnapshot (the new base) and, if it is absent, LogRecords.
  std::string changes;

  WAKEDB_FIELDS(id, changes)
};

// Format level 4. A part of the subscription's next record, which is too large for an update.
struct FragmentMessage {
  SubscriptionId id = 0;
  // Of the part in the record's payload, and the size of that payload.
  uint64_t offset = 0;
  uint64_t payload_bytes = 0;
  // A zstd frame of the LogRecord, with only that part as its payload.
  std::string part;

  WAKEDB_FIELDS(id, offset, payload_bytes, part)
};

// Precedes a probe if fragments have arrived since the previous one.
struct FragmentReportMessage {
  SubscriptionId id = 0;
  // Since the subscription's start.
  uint64_t fragment_count = 0;

  WAKEDB_FIELDS(id, fragment_count)
};

// A replica's usage since its last report. It is never sent again.
struct UsageMessage {
  SubscriptionId id = 0;
  Usage usage;

  WAKEDB_FIELDS(id, usage)
};

using SubscriberMessage =
    std::variant<SubscribeMessage, EndMessage, ProbeMessage, UsageMessage, FragmentReportMessage>;
using PublisherMessage =
    std::variant<UpdateMessage, EndMessage, ProbeReplyMessage, FragmentMessage>;

}  // namespace wakedb
