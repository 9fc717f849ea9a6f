/* R2 and R3: once a revocation is acknowledged, no copy that is fresh as of a later time accepts a
 * revoked token. A lease ends with its epoch, as ownership.pml shows. F3: the same holds for a change
 * of settings, for which the owner compares the epoch of the replica's last manifest. */

#ifndef MAX_EPOCH
#define MAX_EPOCH 3
#endif

/* The manifest. */
byte revision, epoch;
bool has_owner, is_revoked;

bool owner_refuses_token, is_acknowledged;
/* The change is one of settings, and "refuses the token" stands for "has the new settings". */
bool is_settings_change;

/* Claims, takeovers and releases. */
active [2] proctype OwnDatabase() {
  byte seen_revision;
  bool saw_revocation;
  do
  :: atomic { seen_revision = revision; saw_revocation = is_revoked };
     atomic {
       if
       :: epoch < MAX_EPOCH && (revision == seen_revision || NO_R2_CLAIM_CAS) ->
          revision++; epoch++; has_owner = true; owner_refuses_token = saw_revocation
       :: else
       fi
     }
  :: atomic { has_owner -> revision++; has_owner = false }
  od
}

active proctype RevokeTokens() {
  byte changed_epoch;
  atomic {
    if :: is_settings_change = true :: true fi;
    revision++; is_revoked = true; changed_epoch = epoch
  };
  !has_owner || epoch != changed_epoch || NO_R2_END_EPOCH;
  is_acknowledged = true
}

active proctype FeedReplica() {
  bool refuses_token;
  byte observed_epoch, subscribed_epoch;
  refuses_token = is_revoked;
  do
  :: atomic { /* It reads the manifest, and closes if the revocation time differs. */
       refuses_token == is_revoked || NO_R3_MANIFEST;
       observed_epoch = epoch;
       assert(has_owner || refuses_token || !is_acknowledged) /* Fresh by F2. */
     };
     if
     :: atomic {
          has_owner && (is_settings_change -> epoch <= observed_epoch || NO_F3_OBSERVED_EPOCH
                        : refuses_token || !owner_refuses_token || NO_R3_SUBSCRIPTION);
          subscribed_epoch = epoch
        };
        /* Fresh by F3. */
        assert(!has_owner || epoch != subscribed_epoch || refuses_token || !is_acknowledged)
     :: skip
     fi
  od
}

init {
  assert(!has_owner || owner_refuses_token || !is_acknowledged) /* Fresh by F1. */
}
