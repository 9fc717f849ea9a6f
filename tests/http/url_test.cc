#include "http/url.h"

#include <rapidcheck.h>

#include "tests/support/assertions.h"

namespace wakedb {
namespace {

TEST(Url, ParsesSchemeHostPortAndPath) {
  ASSERT_OK_AND_ASSIGN(HttpUrl url, ParseHttpUrl("https://s3.test/a/b"));
  EXPECT_TRUE(url.uses_tls);
  EXPECT_EQ(url.address, (Address{"s3.test", 443}));
  EXPECT_EQ(url.path, "/a/b");
  EXPECT_EQ(FormatHostHeader(url), "s3.test");
  ASSERT_OK_AND_ASSIGN(url, ParseHttpUrl("http://[::1]:8080"));
  EXPECT_EQ(FormatHostHeader(url), "[::1]:8080");
  EXPECT_EQ(url.path, "");
}

TEST(Url, RejectsInvalidUrls) {
  for (const char* text : {"", "host:80", "ftp://host", "http://", "http://host:99999",
                           "http://user@host", "http://host/a b", "http://host/?a"}) {
    EXPECT_ERROR(ParseHttpUrl(text), ErrorCode::kInvalidArgument, text);
  }
}

TEST(Url, ParsesQuery) {
  EXPECT_EQ(ParseQuery("a=1+2%2B&&b&c=x=y").value(),
            (QueryParameters{{"a", "1 2+"}, {"b", ""}, {"c", "x=y"}}));
  for (const char* query : {"a=%", "a=%1", "%1g=a", "a=%-1", "a=1&b&a=2", "a&%61"}) {
    EXPECT_ERROR(ParseQuery(query), ErrorCode::kInvalidArgument);
  }
}

TEST(Url, PercentEncodingRoundTrips) {
  EXPECT_EQ(EncodePercent("a/b c~\xff", "/"), "a/b%20c~%FF");
  EXPECT_TRUE(rc::check([](const std::string& text) {
    RC_ASSERT(DecodePercent(EncodePercent(text)).value() == text);
    RC_ASSERT(ParseQuery("k=" + EncodePercent(text)).value().at("k") == text);
  }));
}

}  // namespace
}  // namespace wakedb
