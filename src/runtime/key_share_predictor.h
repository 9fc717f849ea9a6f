#pragma once

// Internal to tls.cc.

#include <openssl/ssl.h>

#include <atomic>

#include "runtime/runtime.h"

namespace wakedb {

// The system's configuration can make a client generate several key shares, of which the server
// uses one. After a server has selected the first, later handshakes offer only that group, so no
// connection gets a group that the configuration prefers less (journal/get-path.md). Thread-safe.
class KeySharePredictor {
 public:
  // Returns whether it restricted the groups of `ssl`.
  bool ApplyPrediction(SSL* ssl) const {
    const int group_id = group_id_;
    if (group_id == NID_undef || GetTime() < suspension_end_time_.load()) return false;
    const char* const group_name = SSL_group_to_name(ssl, group_id);
    if (group_name == nullptr || SSL_set1_groups_list(ssl, group_name) != 1) return false;
    // Without a common group, TLS 1.2 could fall back to RSA key transport.
    SSL_set_min_proto_version(ssl, TLS1_3_VERSION);
    return true;
  }

  // The handshake of `ssl` has succeeded with the client's first key share.
  void RecordAcceptance(SSL* ssl) {
    if (SSL_version(ssl) == TLS1_3_VERSION) group_id_ = SSL_get_negotiated_group(ssl);
  }
  // A restricted handshake has failed. The servers of one host name can support different groups.
  void RecordRejection() {
    suspension_end_time_ = GetTime() + kSuspensionDuration;
    group_id_ = NID_undef;
  }

 private:
  static constexpr Duration kSuspensionDuration = 1min;

  std::atomic<int> group_id_ = NID_undef;
  std::atomic<TimePoint> suspension_end_time_ = TimePoint::min();
};

}  // namespace wakedb
