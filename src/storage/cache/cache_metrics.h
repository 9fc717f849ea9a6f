#pragma once

#include "base/metrics.h"

namespace wakedb {

struct DiskCacheMetrics {
  prometheus::Counter& hits =
      RegisterCounter("wakedb_disk_cache_hits_total", "Reads that the disk cache served.");
  prometheus::Counter& misses = RegisterCounter(
      "wakedb_disk_cache_misses_total", "Reads of queries that the disk cache did not serve.");
  prometheus::Counter& read_bytes =
      RegisterCounter("wakedb_disk_cache_read_bytes_total", "Bytes read from the disk cache.");
  prometheus::Counter& written_bytes =
      RegisterCounter("wakedb_disk_cache_written_bytes_total", "Bytes written to the disk cache.");
  prometheus::Counter& copied_bytes = RegisterCounter(
      "wakedb_disk_cache_copied_bytes_total", "Bytes of whole layers copied to the disk cache.");
  prometheus::Counter& evictions = RegisterCounter("wakedb_disk_cache_evictions_total",
                                                   "Databases evicted from the disk cache.");
  prometheus::Counter& errors =
      RegisterCounter("wakedb_disk_cache_errors_total",
                      "Failed, timed out or damaged operations of the disk cache.");
  prometheus::Gauge& capacity_bytes = RegisterGauge(
      "wakedb_disk_cache_capacity_bytes", "cache_bytes, or less if the file system lacks space.");
  prometheus::Gauge& used_bytes =
      RegisterGauge("wakedb_disk_cache_used_bytes", "Bytes in the files of the disk cache.");
  prometheus::Gauge& databases =
      RegisterGauge("wakedb_disk_cache_databases", "Databases that have a file in the disk cache.");
};

inline const DiskCacheMetrics& GetDiskCacheMetrics() {
  static const DiskCacheMetrics metrics;
  return metrics;
}

}  // namespace wakedb
