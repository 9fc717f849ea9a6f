#pragma once

// The state machine of a stream, on every transport. A session holds it, and a baton or a stream's
// URL is its serialization. It does no I/O. See journal/stream-state.md.

#include "sql/program.h"

namespace wakedb {

// A transaction as the stream's client must treat it.
enum class TransactionPhase : uint8_t {
  kAutocommit,
  kOpen,
  // It was rolled back, or its BEGIN failed. Its client may have sent more of its statements.
  kAborted,
  // Its client has lost the baton, and with it the outcome of a request that may be a COMMIT.
  kInDoubt,
  // Like kAutocommit, after a COMMIT with an unknown outcome. Drivers send ROLLBACK next.
  kEndedInDoubt,
  kMaxValue = kEndedInDoubt,
};

// State that no other node can restore: temporary objects, stored SQL, or an unfinished cursor's.
enum class LocalState : uint8_t { kNone, kPresent, kLost, kMaxValue = kLost };

enum class StreamEvent : uint8_t {
  // A program has finished outside or inside a transaction.
  kAutocommitResult,
  kTransactionResult,
  kLocalStateCreation,
  // The stream no longer needs a connection of its own.
  kConnectionRelease,
  // A program other than a stateless read has failed, which discards its connection.
  kProgramFailure,
  // A request has failed outside the session. It can be a statement or the BEGIN of a transaction.
  kRefusal,
  // The client has ended a transaction that no connection has.
  kTransactionEnd,
  // The stream continues from its baton, without its connection.
  kResumption,
  // The stream continues from its URL.
  kBatonLoss,
  // The client is told that the request that ends its transaction has an unknown outcome.
  kUnknownCommit,
  // The client continues as on a new connection, but with its PRAGMA values, counters and token.
  kRestart,
  kMaxValue = kRestart,
};

enum class StreamAction : uint8_t {
  kExecute,
  // These apply kTransactionEnd first. The second runs a leading ROLLBACK without a transaction.
  kEndAndExecute,
  kRollBackAndExecute,
  // These need no primary, so that a client can end its transaction during an outage.
  kRollBackLocally,
  kAnswerLocally,
};

struct StreamState {
  // Whether the client must end a transaction before its statements can autocommit.
  bool IsInTransaction() const {
    return phase != TransactionPhase::kAutocommit && phase != TransactionPhase::kEndedInDoubt;
  }
  bool IsInDoubt() const { return phase >= TransactionPhase::kInDoubt; }
  bool IsResumable() const { return local_state == LocalState::kNone; }
  // Whether a new stream can replace this one without an error.
  bool IsMovable() const { return IsResumable() && !IsInTransaction(); }

  // Returns what to do with `program`, or the error that refuses it.
  Result<StreamAction> SelectAction(const Program& program) const;
  void ApplyEvent(StreamEvent event);
  // For a client that awaits each response, and has got an error for the request that it sent in
  // `request_phase`: it has no statement in flight behind a failed BEGIN. Apply kRefusal first.
  void AcknowledgeError(TransactionPhase request_phase);

  TransactionPhase phase = TransactionPhase::kAutocommit;
  LocalState local_state = LocalState::kNone;

  bool operator==(const StreamState&) const = default;
  WAKEDB_FIELDS(phase, local_state)
};

// Whether a client that sends `program` inside a transaction expects to have none afterwards.
bool EndsTransaction(const Program& program);

}  // namespace wakedb
