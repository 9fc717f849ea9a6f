#pragma once

#include "tests/fuzz/payloads.h"

namespace wakedb {

const std::map<std::string, FuzzTarget>& GetFuzzTargets();

}  // namespace wakedb
