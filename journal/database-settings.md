# Settings of a database

## Problem

Regions, timeouts and retention were settings of a node, so a customer's data could be cached in any region, and nothing protected one database from a deletion or a noisy client.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| Where are the settings? | In the manifest, which every wake reads. A wake or sleep makes no further request. | An object of their own: one more GET per wake, and no atomicity with the claim. |
| How does an owner learn of a change? | It sleeps and releases its claim before the `PATCH` returns, so a setting is constant while a primary lives. | Changing a live primary: each setting would need its own rule for requests in progress. |
| Who refuses a replica in an excluded region? | The replica's own node, from the manifest, before it fetches any page. Its wake packs therefore follow the manifest, which costs one more round trip until it is warm. | The primary: a replica of a sleeping database has none. |
| How are existing copies erased? | The restriction asks each node, and a marker lets a node that was down find its own. | Expiry alone: a disk cache has none. |
| What about forks? | A fork may allow only what its source allows, because it reads the source's layers. | Copying the layers at the restriction: a request of unbounded length. |

## Limits

- The random simulation sets none of these settings. `allowed_regions_test.cc` and `settings_test.cc` run them on the simulated cluster.
- A fork that is being created during its source's restriction keeps its own list.
