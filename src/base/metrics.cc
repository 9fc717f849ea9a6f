#include "base/metrics.h"

#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

namespace wakedb {
namespace {

prometheus::Registry& GetRegistry() {
  // Never destroyed: worker threads update metrics until the process exits.
  static auto* const registry = new prometheus::Registry();
  return *registry;
}

void (*scrape_hook)() = [] {};

}  // namespace

prometheus::Counter& RegisterCounter(const std::string& name, const std::string& help,
                                     const prometheus::Labels& labels) {
  return prometheus::BuildCounter().Name(name).Help(help).Register(GetRegistry()).Add(labels);
}

prometheus::Gauge& RegisterGauge(const std::string& name, const std::string& help,
                                 const prometheus::Labels& labels) {
  return prometheus::BuildGauge().Name(name).Help(help).Register(GetRegistry()).Add(labels);
}

prometheus::Histogram& RegisterLatencyHistogram(const std::string& name, const std::string& help,
                                                const prometheus::Labels& labels) {
  const prometheus::Histogram::BucketBoundaries buckets = {
      0.001, 0.005, 0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.25, 0.5, 1, 2.5, 5, 10, 30};
  return prometheus::BuildHistogram()
      .Name(name)
      .Help(help)
      .Register(GetRegistry())
      .Add(labels, buckets);
}

void SetScrapeHook(void (*update)()) { scrape_hook = update; }

std::string FormatMetrics() {
  scrape_hook();
  return prometheus::TextSerializer().Serialize(GetRegistry().Collect());
}

}  // namespace wakedb
