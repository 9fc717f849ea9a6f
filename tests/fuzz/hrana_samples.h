#pragma once

#include <string>
#include <vector>

namespace wakedb {

inline const std::string kSampleBatch = R"json({"steps":[{"stmt":{"sql":"BEGIN"}},
{"condition":{"type":"and","conds":[{"type":"ok","step":0},{"type":"not","cond":
{"type":"or","conds":[{"type":"error","step":0},{"type":"is_autocommit"}]}}]},
"stmt":{"sql":"SELECT ?, ?, ?, ?, :name","want_rows":true,"args":[{"type":"null"},
{"type":"integer","value":"-7"},{"type":"float","value":0.5},{"type":"blob","base64":"AAEC"}],
"named_args":[{"name":"name","value":{"type":"text","value":"\u00e9"}}]}},
{"stmt":{"sql":"SELECT missing"}},{"stmt":{"sql":"COMMIT"}}]})json";

inline const std::string kSampleCursor = R"({"baton":null,"batch":)" + kSampleBatch + "}";

inline const std::string kSamplePipeline = R"json({"baton":null,"requests":[
{"type":"store_sql","sql_id":1,"sql":"/*+ max_staleness_ms=100 */ SELECT 1"},
{"type":"execute","stmt":{"sql_id":1}},{"type":"describe","sql":"SELECT :a AS b"},
{"type":"sequence","sql":"CREATE TABLE s(n); INSERT INTO s VALUES (1)"},{"type":"get_autocommit"},
{"type":"close_sql","sql_id":1},{"type":"batch","batch":)json" +
                                           kSampleBatch + "}]}";

inline std::vector<std::string> MakeSampleMessages() {
  std::vector<std::string> messages = {R"({"type":"hello","jwt":null})"};
  for (const std::string& request : std::vector<std::string>{
           R"("open_stream")", R"("store_sql","sql_id":1,"sql":"SELECT 1")",
           R"("execute","stmt":{"sql_id":1})", R"("batch","batch":)" + kSampleBatch,
           R"("open_cursor","cursor_id":1,"batch":)" + kSampleBatch,
           R"("fetch_cursor","cursor_id":1,"max_count":2)", R"("close_cursor","cursor_id":1)",
           R"("describe","sql_id":1)", R"("close_sql","sql_id":1)", R"("close_stream")"}) {
    messages.push_back(R"({"type":"request","request_id":)" + std::to_string(messages.size()) +
                       R"(,"request":{"stream_id":1,"type":)" + request + "}}");
  }
  return messages;
}

}  // namespace wakedb
