#include "server/json_parser.h"

#include <set>
#include <vector>

#include "server/json_writer.h"

namespace wakedb {
namespace {

using Json = nlohmann::json;

// A separate pass, because the library's parser with a callback takes quadratic time for an array
// of objects.
class StructureChecker final : public Json::json_sax_t {
 public:
  explicit StructureChecker(RepeatedKeys repeated_keys) : repeated_keys_(repeated_keys) {}

  const Status& GetStatus() const { return status_; }

  bool null() override { return true; }
  bool boolean(bool /*value*/) override { return true; }
  bool number_integer(Json::number_integer_t /*value*/) override { return true; }
  bool number_unsigned(Json::number_unsigned_t /*value*/) override { return true; }
  bool number_float(Json::number_float_t /*value*/, const std::string& /*text*/) override {
    return true;
  }
  bool string(std::string& /*value*/) override { return true; }
  bool binary(Json::binary_t& /*value*/) override { return true; }
  bool start_object(size_t /*size*/) override { return EnterLevel(); }
  bool start_array(size_t /*size*/) override { return EnterLevel(); }
  bool end_object() override { return LeaveLevel(); }
  bool end_array() override { return LeaveLevel(); }

  bool key(std::string& name) override {
    if (repeated_keys_ == RepeatedKeys::kKeepLast || keys_by_level_.back().insert(name).second)
      return true;
    return RecordError(fmt::format("key {} is repeated", QuoteExcerpt(name)));
  }

  bool parse_error(size_t /*position*/, const std::string& /*token*/,
                   const Json::exception& error) override {
    return RecordError(error.what());
  }

 private:
  bool EnterLevel() {
    keys_by_level_.emplace_back();
    return keys_by_level_.size() <= kMaxJsonDepth ||
           RecordError(fmt::format("it is nested deeper than {} levels", kMaxJsonDepth));
  }

  bool LeaveLevel() {
    keys_by_level_.pop_back();
    return true;
  }

  bool RecordError(const std::string& message) {
    status_ = MakeError(ErrorCode::kInvalidArgument, "{}", message);
    return false;
  }

  const RepeatedKeys repeated_keys_;
  std::vector<std::set<std::string>> keys_by_level_;
  Status status_;
};

}  // namespace

Result<Json> ParseJson(std::string_view text, RepeatedKeys repeated_keys) {
  StructureChecker checker(repeated_keys);
  Json::sax_parse(text, &checker);
  RETURN_IF_ERROR(checker.GetStatus());
  return Json::parse(text, nullptr, /*allow_exceptions=*/false);
}

}  // namespace wakedb
