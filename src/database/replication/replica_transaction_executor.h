#pragma once

#include <optional>

#include "database/common/binding_table.h"
#include "database/replication/replica.h"
#include "database/transaction/concurrent_transaction.h"

namespace wakedb {

// Runs concurrent transactions on this node's replicas (A8). Only their proof of freshness, their
// rowid reservations and their commit cross regions. What a replica cannot run, it transfers to the
// primary with the transaction's log. Thread-safe.
class ReplicaTransactionExecutor {
 public:
  struct Binding {
    bool IsClosed() const { return replica->IsClosedForMemory(); }
    const std::string& GetDatabaseName() const { return replica->GetName(); }
    FlushedRecords GetFlushedRecords() const {
      return transaction ? transaction->GetFlushedRecords() : FlushedRecords();
    }

    std::shared_ptr<Replica> replica;
    std::unique_ptr<ConcurrentTransaction> transaction;
    // Owned by `transaction`.
    RowidPool::Transaction* rowids = nullptr;
    TimePoint expiry_time;
    ResourceCharge session_charge{Resource::kSessions};
  };

  explicit ReplicaTransactionExecutor(const NodeContext& node) : node_(node) {}

  // Returns nothing if the primary should run the query.
  std::optional<Result<QueryOutcome>> TryOpenTransaction(std::shared_ptr<Replica> replica,
                                                         const ActiveQuery& query);
  // Returns nothing if the session's binding is not one of this object.
  std::optional<Result<QueryOutcome>> TryContinueTransaction(const ActiveQuery& query);

  BindingTable<Binding>& GetBindings() { return bindings_; }

 private:
  // Returns no answer if the primary must run the query. Stores `binding` if it stays open.
  Result<std::optional<QueryAnswer>> TryExecuteQuery(Binding& binding, const ActiveQuery& query);

  const NodeContext& node_;
  BindingTable<Binding> bindings_;
};

}  // namespace wakedb
