#pragma once

// Process-wide Prometheus metrics. Registration takes a lock, so keep the returned reference in a
// static. Label values come from a bounded set: never a database name or other user text.

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/labels.h>

#include <string>

namespace wakedb {

prometheus::Counter& RegisterCounter(const std::string& name, const std::string& help,
                                     const prometheus::Labels& labels = {});

prometheus::Gauge& RegisterGauge(const std::string& name, const std::string& help,
                                 const prometheus::Labels& labels = {});

// The histogram observes seconds, in buckets from 1 ms to 30 s.
prometheus::Histogram& RegisterLatencyHistogram(const std::string& name, const std::string& help,
                                                const prometheus::Labels& labels = {});

// Makes FormatMetrics() call `update` first, on any thread. Call it before other threads start.
void SetScrapeHook(void (*update)());

// Returns every metric in the Prometheus text format.
std::string FormatMetrics();

}  // namespace wakedb
