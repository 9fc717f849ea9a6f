#pragma once

#include <string>
#include <string_view>

namespace wakedb {

// Returns the first `max_size` bytes of `sql` without its comments, and with ? for each string,
// blob and number. SQLite accepts strings in double quotes, so such text is kept only where it must
// be an identifier. `sql` need not be valid.
std::string RedactSql(std::string_view sql, size_t max_size);

}  // namespace wakedb
