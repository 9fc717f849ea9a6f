#pragma once

#include <random>
#include <string>

namespace wakedb {

// Makes one to three edits to the payload of `input`, and keeps its payload index.
void MutateInput(std::string& input, std::mt19937_64& random);

}  // namespace wakedb
