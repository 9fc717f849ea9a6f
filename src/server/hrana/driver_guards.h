#pragma once

// Corrections for two drivers that change a statement or its arguments before they send it, or
// that split one client's session. See journal/driver-wrappers.md.

#include "server/hrana/failure_policy.h"

namespace wakedb {

// A step whose result is replaced by an error.
struct StepRefusal {
  size_t step_index = 0;
  std::string_view code;
  std::string_view message;
};

// Whether `sql` has a clause of the form LIMIT OFFSET, COUNT.
bool HasCommaInLimitClause(std::string_view sql);

// Returns the steps of a pipeline's `program` that the driver of `request` may have sent, or will
// send, with another meaning than its application's. Changes them so that they have no effect.
std::vector<StepRefusal> RefuseAmbiguousSteps(const HranaHttpRequest& request, Program& program);

// Fails if `program` would open a transaction of which the driver of `request` does not learn.
Status CheckTransactionIsVisible(const HranaHttpRequest& request, const Program& program);

// Whether the request has the shape of @tursodatabase/serverless. That driver runs some
// transactions on other streams, whose commit tokens this stream does not get.
bool MayLackOwnCommits(const HranaHttpRequest& request, const Program& program);

// libsql sends a statement's comments only in its describe. Returns the strictest bound that they
// need as a default, which is zero for a minimum token.
std::optional<Duration> FindDescribedBound(const Program& program);

}  // namespace wakedb
