#pragma once

#include <memory>
#include <string>
#include <variant>

#include "database/common/admission_controller.h"
#include "database/common/catalog.h"
#include "database/primary/primary_manager.h"
#include "database/primary/wake_assignments.h"
#include "database/takeover/takeover.h"

namespace wakedb {

// Where a database's primary is or belongs.
struct PrimaryLocation {
  // Exactly one of these two is set.
  std::shared_ptr<Primary> local_primary;
  NodeRef remote_node;
  RoundCounts manifest_rounds;
  // `remote_node` comes from a location hint, so the database may be elsewhere or deleted.
  bool is_hint = false;
};

using ManifestHandler = std::function<void(const std::string& name, const Manifest& manifest)>;

// Finds a database's primary from its manifest, and wakes or takes it over. Thread-safe.
class PrimaryResolver {
 public:
  // Only a query's wake is subject to admission control. kUnroutedQuery has not followed a hint
  // yet, and accepts one.
  enum class Requester : uint8_t { kQuery, kUnroutedQuery, kAdministration };

  PrimaryResolver(const NodeContext& node, Catalog& catalog, StreamManager& streams,
                  TakeoverCoordinator& takeovers, WakeAssignments& wake_assignments,
                  PrimaryManager& primaries)
      : node_(node),
        catalog_(catalog),
        streams_(streams),
        takeovers_(takeovers),
        wake_assignments_(wake_assignments),
        primaries_(primaries) {}

  // Reads the manifest, and wakes or takes over the database if it belongs in this region and has
  // no live owner. Concurrent calls share one attempt, which outlives them. The wait for admission
  // counts from the `arrival_time` of the query that starts the attempt. Only a query can get a
  // primary that is not verified yet (C7).
  Result<PrimaryLocation> ResolvePrimary(const std::string& name, Requester requester,
                                         TimePoint deadline, TimePoint arrival_time = GetTime(),
                                         WakeIntent intent = WakeIntent::kRead);

  // Finds out whether a claim may precede the verification of its manifest (C7). It repeats its
  // request until the store answers.
  void ProbeStore();

  // New attempts for `name` on this node wait until the result is destroyed or `end_time`. Returns
  // once the running attempt has ended.
  std::shared_ptr<void> SuspendWakes(const std::string& name, TimePoint end_time);

  // Waits for the running attempt for `name`, which may be suspended, and for the claim of its
  // primary. Starts no attempt, and fails with kFenced if this node has no such primary.
  Status WaitForClaim(const std::string& name, TimePoint deadline);

  // `handler` runs after each wake on this node, and must not suspend. Call it before the first.
  void SetWakeHandler(ManifestHandler handler) { wake_handler_ = std::move(handler); }

  // Closes the owner's stream if policy allows it. Returns whether the stream is closed.
  Result<bool> FenceFailedOwner(const Owner& owner, TimePoint deadline);

  // Waits for the running attempts, which can add a primary even if the node is draining.
  void WaitForResolutions(TimePoint deadline);

 private:
  struct Resolution {
    // Set earlier than `location` if the primary is opened from a cached manifest.
    Future<Result<PrimaryLocation>> first_location;
    Future<Result<PrimaryLocation>> location;
  };

  struct ManifestLookup {
    TimePoint start_time = GetTime();
    RoundCounts rounds;
    // Set if the lookup has ended at a location hint, without a manifest.
    NodeRef hinted_node;
    Result<std::optional<VersionedManifest>> found;
  };

  struct Suspension {
    TimePoint end_time;
    Future<std::monostate> completion;
  };

  // What a resolution prepares in case the manifest shows that this node must wake the database.
  // Only fibers of one worker use it.
  struct WakePreparation {
    TimePoint arrival_time;
    bool needs_admission = false;
    WakeIntent intent = WakeIntent::kRead;
    std::shared_ptr<WakePacks> packs;
    // Null unless admission was requested before the manifest was read.
    std::shared_ptr<Future<Status>> admission;
  };

  Result<PrimaryLocation> RunResolution(const std::string& name, Requester requester,
                                        TimePoint arrival_time, WakeIntent intent,
                                        Resolution& resolution);
  // With `is_only_request`, the wake fetches nothing else.
  ManifestLookup LookUpManifest(const std::string& name, Requester requester,
                                bool is_only_request = false);
  // Removes the name's manifest from this node's cache or else from a peer's, and returns it.
  std::optional<VersionedManifest> TakeCachedManifest(const std::string& name,
                                                      const WakePreparation& wake);
  // C7, if a cache answers before the store. Returns the primary once it is verified, or else the
  // lookup that has run meanwhile.
  std::variant<PrimaryLocation, ManifestLookup> WakeFromCachedManifest(
      const std::string& name, Requester requester, const std::shared_ptr<WakePreparation>& wake,
      Resolution& resolution);
  // If a local wake is likely, requests its admission and then its packs in the background, so that
  // both overlap the manifest read. Under overload it waits for the admission.
  Result<std::shared_ptr<WakePreparation>> PrepareWake(const std::string& name, Requester requester,
                                                       TimePoint arrival_time);
  // Sets `wake->admission`, unless the store stays overloaded.
  Status RequestAdmission(const std::string& name, const std::shared_ptr<WakePreparation>& wake);
  Status WaitForAdmission(WakePreparation& wake);
  // Waits until the node has capacity for another awake database.
  Status AdmitWake(const std::string& name, const std::shared_ptr<WakePreparation>& wake);
  // Returns the name's retained claim. If it cannot be resumed here, releases it instead.
  Result<RetainedClaims::ClaimRef> FindResumableClaim(const std::string& name);
  // C9. `stored` shows `claim`.
  Result<PrimaryLocation> ResumeEpoch(const RetainedClaims::ClaimRef& claim,
                                      const VersionedManifest& stored,
                                      const std::shared_ptr<WakePreparation>& wake);
  // A cached manifest has no `read_time`.
  Result<PrimaryLocation> LocatePrimary(const std::string& name, const VersionedManifest& stored,
                                        const std::shared_ptr<WakePreparation>& wake,
                                        std::optional<TimePoint> read_time, TimePoint deadline);

  const NodeContext& node_;
  Catalog& catalog_;
  StreamManager& streams_;
  TakeoverCoordinator& takeovers_;
  WakeAssignments& wake_assignments_;
  PrimaryManager& primaries_;
  AdmissionController admission_{node_};
  std::atomic<TimePoint> last_refusal_time_ = TimePoint::min();
  std::atomic<bool> allows_unverified_claims_ = false;
  NameTable<Resolution> resolutions_;
  NameTable<Suspension> suspensions_;
  ManifestHandler wake_handler_;
};

// A missing or damaged heartbeat is kUnavailable: it says nothing about the database.
Result<NodeRef> FindOwnerNode(const NodeContext& node, const Owner& owner, TimePoint deadline);

// Returns the node that should wake a database of `region`, or kUnavailable. It is in another
// allowed region while that one is dead.
Result<NodeRef> PlacePrimary(const NodeContext& node, const std::string& region,
                             const DatabasePolicy& policy, const std::string& name);
// Returns the live owner, or else the node that would wake the database or take it over.
Result<NodeRef> FindPrimaryNode(const NodeContext& node, const std::string& name,
                                const Manifest& manifest, TimePoint deadline);

}  // namespace wakedb
