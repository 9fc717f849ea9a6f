// A help desk in the style of Rails' Active Record: quoted identifiers, AUTOINCREMENT keys, text
// timestamps, an index for each foreign key, and bound LIMITs. This schema is held out: tune
// nothing on it.

#include <fmt/chrono.h>

#include <algorithm>
#include <set>

#include "bench/dataset/random.h"
#include "bench/dataset/schemas.h"

namespace wakedb::bench {
namespace {

// Each unit of scale has one agent and four organizations, with 20, 28, 40 and 72 tickets.
constexpr int64_t kTicketOffsets[] = {0, 20, 48, 88, 160};
constexpr int64_t kOrganizationsPerAgent = std::ssize(kTicketOffsets) - 1;
constexpr int64_t kTicketsPerAgent = kTicketOffsets[kOrganizationsPerAgent];
constexpr int64_t kUsersPerOrganization = 12;
constexpr int64_t kUsersPerAgent = kOrganizationsPerAgent * kUsersPerOrganization;
constexpr int64_t kMeanCommentsPerTicket = 4;
constexpr int64_t kMeanVersionsPerTicket = 2;
// A reply or an edit belongs to one of this many newest tickets.
constexpr int64_t kActiveTicketCount = 128;
constexpr int64_t kSecondsPerTicket = 120;
constexpr int64_t kTicketsPerPage = 20;

// Not `"users".*`, because writes change `version`.
constexpr char kSelectUsersSql[] =
    R"(SELECT "users"."id", "users"."organization_id", "users"."email", "users"."name", )"
    R"("users"."password_digest", "users"."role", "users"."time_zone", "users"."created_at", )"
    R"("users"."updated_at" FROM "users")";

// Returns the `datetime(6)` text of a time in the second that is `offset_seconds` after ticket 0.
std::string FormatTime(int64_t offset_seconds) {
  return fmt::format("{:%F %T}.{:06}", fmt::gmtime(GetCreationTime(offset_seconds)),
                     DrawInteger(0, offset_seconds, 1'000'000));
}

std::string FormatTicketTime(int64_t ticket) { return FormatTime(ticket * kSecondsPerTicket); }

// Returns 24 random base 58 digits, like `has_secure_token`.
std::string GenerateToken(uint64_t seed) {
  constexpr std::string_view kDigits = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz";
  std::string token;
  while (token.size() < 24) token += kDigits[DrawInteger(seed, token.size(), kDigits.size())];
  return token;
}

// Builds the query of `Model.find(id)`.
Query BuildFind(const Table& table, int64_t id) {
  return {
      .sql = fmt::format(R"(SELECT "{0}".* FROM "{0}" WHERE "{0}"."id" = ? LIMIT ?)", table.name),
      .arguments = {id, 1},
      .expected_rows = {table.generate_row(id)},
      .leaf_rounds = 1};
}

// Returns the first page, newest first, of the tickets at the positions [begin, end).
std::vector<int64_t> ListNewestTickets(const Permutation& positions, int64_t begin, int64_t end) {
  std::vector<int64_t> tickets;
  for (int64_t position = begin; position < end; ++position) {
    tickets.push_back(positions.MapBackward(position));
  }
  std::ranges::sort(tickets, std::greater());
  tickets.resize(kTicketsPerPage);
  return tickets;
}

int64_t GetFirstTicketPosition(int64_t organization) {
  return organization / kOrganizationsPerAgent * kTicketsPerAgent +
         kTicketOffsets[organization % kOrganizationsPerAgent];
}

int64_t DrawActiveTicket(uint64_t seed, int64_t number, int64_t newest_ticket) {
  return newest_ticket - DrawInteger(seed, number, std::min(kActiveTicketCount, newest_ticket + 1));
}

class HelpdeskDataset final : public Dataset {
 public:
  HelpdeskDataset(uint64_t seed, int64_t scale)
      : seed_(HashNumber(seed, 0)),
        organizations_{"organizations",
                       {"id", "name", "domain", "notes", "created_at", "updated_at"},
                       scale * kOrganizationsPerAgent,
                       [this](int64_t id) { return GenerateOrganization(id); }},
        users_{"users",
               {"id", "organization_id", "email", "name", "password_digest", "role", "time_zone",
                "created_at", "updated_at"},
               scale * kUsersPerAgent,
               [this](int64_t id) { return GenerateUser(id); }},
        tickets_{"tickets",
                 {"id", "organization_id", "requester_id", "assignee_id", "token", "subject",
                  "status", "priority", "minutes_spent", "created_at", "updated_at"},
                 scale * kTicketsPerAgent,
                 [this](int64_t id) { return GenerateTicket(id); }},
        comments_{"comments",
                  {"id", "ticket_id", "author_id", "body", "message_id", "internal", "created_at",
                   "updated_at"},
                  tickets_.row_count * kMeanCommentsPerTicket,
                  [this](int64_t id) { return GenerateComment(id); }},
        versions_{
            "versions",
            {"id", "item_type", "item_id", "event", "whodunnit", "object_changes", "created_at"},
            tickets_.row_count * kMeanVersionsPerTicket,
            [this](int64_t id) { return GenerateVersion(id); }},
        organization_positions_(HashNumber(seed, 1), tickets_.row_count),
        agent_positions_(HashNumber(seed, 2), tickets_.row_count) {}

  std::string GetSchemaSql() const override {
    return R"sql(
      CREATE TABLE "schema_migrations" ("version" varchar NOT NULL PRIMARY KEY);
      INSERT INTO "schema_migrations" VALUES ('20200901093012'), ('20200908141547');
      CREATE TABLE "organizations" ("id" integer PRIMARY KEY AUTOINCREMENT NOT NULL,
        "name" varchar NOT NULL, "domain" varchar NOT NULL, "notes" text,
        "created_at" datetime(6) NOT NULL, "updated_at" datetime(6) NOT NULL);
      CREATE UNIQUE INDEX "index_organizations_on_domain" ON "organizations" ("domain");
      CREATE TABLE "users" ("id" integer PRIMARY KEY AUTOINCREMENT NOT NULL,
        "organization_id" integer NOT NULL, "email" varchar NOT NULL, "name" varchar,
        "password_digest" varchar NOT NULL, "role" integer DEFAULT 0 NOT NULL, "time_zone" varchar,
        "created_at" datetime(6) NOT NULL, "updated_at" datetime(6) NOT NULL,
        "version" bigint DEFAULT 0 NOT NULL,
        CONSTRAINT "fk_rails_d7b9ff90af" FOREIGN KEY ("organization_id")
          REFERENCES "organizations" ("id"));
      CREATE INDEX "index_users_on_organization_id" ON "users" ("organization_id");
      CREATE UNIQUE INDEX "index_users_on_email" ON "users" ("email");
      CREATE TABLE "tickets" ("id" integer PRIMARY KEY AUTOINCREMENT NOT NULL,
        "organization_id" integer NOT NULL, "requester_id" integer NOT NULL, "assignee_id" integer,
        "token" varchar NOT NULL, "subject" varchar NOT NULL,
        "status" varchar DEFAULT 'open' NOT NULL, "priority" integer DEFAULT 1 NOT NULL,
        "minutes_spent" integer DEFAULT 0 NOT NULL, "created_at" datetime(6) NOT NULL,
        "updated_at" datetime(6) NOT NULL,
        CONSTRAINT "fk_rails_b62b455ecb" FOREIGN KEY ("organization_id")
          REFERENCES "organizations" ("id"),
        CONSTRAINT "fk_rails_45cd696dba" FOREIGN KEY ("requester_id") REFERENCES "users" ("id"),
        CONSTRAINT "fk_rails_5f1c0e83a7" FOREIGN KEY ("assignee_id") REFERENCES "users" ("id"));
      CREATE INDEX "index_tickets_on_organization_id" ON "tickets" ("organization_id");
      CREATE INDEX "index_tickets_on_requester_id" ON "tickets" ("requester_id");
      CREATE INDEX "index_tickets_on_assignee_id" ON "tickets" ("assignee_id");
      CREATE UNIQUE INDEX "index_tickets_on_token" ON "tickets" ("token");
      CREATE INDEX "index_tickets_on_status" ON "tickets" ("status");
      CREATE INDEX "index_tickets_on_created_at" ON "tickets" ("created_at");
      CREATE TABLE "comments" ("id" integer PRIMARY KEY AUTOINCREMENT NOT NULL,
        "ticket_id" integer NOT NULL, "author_id" integer NOT NULL, "body" text NOT NULL,
        "message_id" varchar, "internal" boolean DEFAULT 0 NOT NULL,
        "created_at" datetime(6) NOT NULL, "updated_at" datetime(6) NOT NULL,
        CONSTRAINT "fk_rails_e013b60ac4" FOREIGN KEY ("ticket_id") REFERENCES "tickets" ("id"),
        CONSTRAINT "fk_rails_f44b1e3c8a" FOREIGN KEY ("author_id") REFERENCES "users" ("id"));
      CREATE INDEX "index_comments_on_ticket_id" ON "comments" ("ticket_id");
      CREATE INDEX "index_comments_on_author_id" ON "comments" ("author_id");
      CREATE TABLE "versions" ("id" integer PRIMARY KEY AUTOINCREMENT NOT NULL,
        "item_type" varchar NOT NULL, "item_id" bigint NOT NULL, "event" varchar NOT NULL,
        "whodunnit" varchar, "object_changes" text, "created_at" datetime(6));
      CREATE INDEX "index_versions_on_item_type_and_item_id"
        ON "versions" ("item_type", "item_id");)sql";
  }

  std::vector<Table> ListTables() const override {
    return {organizations_, users_, tickets_, comments_, versions_};
  }

 private:
  std::string GetOrganizationName(int64_t id) const {
    return GenerateText(HashNumber(seed_, id), 3);
  }
  std::string GetUserName(int64_t id) const { return GenerateText(HashNumber(seed_ + 1, id), 2); }
  std::string GetTicketSubject(int64_t id) const {
    const uint64_t row_seed = HashNumber(seed_ + 2, id);
    return GenerateText(row_seed, 3 + DrawInteger(row_seed, 0, 7));
  }
  int64_t GetTicketOrganization(int64_t id) const {
    const int64_t position = organization_positions_.MapForward(id);
    int64_t organization = position / kTicketsPerAgent * kOrganizationsPerAgent;
    while (GetFirstTicketPosition(organization + 1) <= position) ++organization;
    return organization;
  }
  int64_t GetTicketRequester(int64_t id) const {
    return GetTicketOrganization(id) * kUsersPerOrganization +
           DrawInteger(seed_ + 3, id, kUsersPerOrganization);
  }
  int64_t GetTicketAssignee(int64_t id) const {
    return agent_positions_.MapForward(id) / kTicketsPerAgent * kUsersPerAgent;
  }
  int64_t GetMinutesSpent(int64_t ticket) const { return 5 * DrawInteger(seed_ + 4, ticket, 36); }
  int64_t GetCommentTicket(int64_t id) const {
    const int64_t newest_ticket = id / kMeanCommentsPerTicket;
    const bool is_reply = id % kMeanCommentsPerTicket != 0;
    return is_reply ? DrawActiveTicket(seed_ + 5, id, newest_ticket) : newest_ticket;
  }
  int64_t GetCommentAuthor(int64_t id) const {
    const int64_t ticket = GetCommentTicket(id);
    return id % 2 == 0 ? GetTicketRequester(ticket) : GetTicketAssignee(ticket);
  }

  Row GenerateOrganization(int64_t id) const {
    const uint64_t row_seed = HashNumber(seed_ + 6, id);
    const std::string time = FormatTicketTime(GetFirstTicketPosition(id));
    return {id,
            GetOrganizationName(id),
            GenerateUniqueText(row_seed, id) + ".example",
            GenerateText(row_seed, DrawInteger(row_seed, 0, 24)),
            time,
            time};
  }

  Row GenerateUser(int64_t id) const {
    constexpr const char* kTimeZones[] = {"UTC", "London", "Eastern Time (US & Canada)", "Tokyo"};
    const uint64_t row_seed = HashNumber(seed_ + 7, id);
    const std::string time = FormatTicketTime(id * kTicketsPerAgent / kUsersPerAgent);
    return {id,
            id / kUsersPerOrganization,
            GenerateUniqueText(row_seed, id) + "@example.com",
            GetUserName(id),
            "$2a$12$" + GenerateToken(row_seed) + GenerateToken(row_seed + 1),
            int64_t{id % kUsersPerAgent == 0},
            kTimeZones[row_seed % std::size(kTimeZones)],
            time,
            time};
  }

  Row GenerateTicket(int64_t id) const {
    const uint64_t row_seed = HashNumber(seed_ + 8, id);
    return {id,
            GetTicketOrganization(id),
            GetTicketRequester(id),
            GetTicketAssignee(id),
            GenerateToken(row_seed + 1),
            GetTicketSubject(id),
            row_seed % 16 == 0 ? "open" : "closed",
            DrawInteger(row_seed, 0, 4),
            GetMinutesSpent(id),
            FormatTicketTime(id),
            FormatTicketTime(id + DrawInteger(row_seed, 1, kActiveTicketCount))};
  }

  Row GenerateComment(int64_t id) const {
    const uint64_t row_seed = HashNumber(seed_ + 9, id);
    const std::string time = FormatTime(id * kSecondsPerTicket / kMeanCommentsPerTicket);
    // One comment in 32 quotes an email thread, and can exceed a page.
    const int64_t word_count = 4 + DrawInteger(row_seed, 0, row_seed % 32 == 0 ? 800 : 60);
    return {id,
            GetCommentTicket(id),
            GetCommentAuthor(id),
            GenerateText(row_seed, word_count),
            GenerateToken(row_seed + 1) + "@mail.example.com",
            int64_t{id % 16 == 1},
            time,
            time};
  }

  Row GenerateVersion(int64_t id) const {
    const int64_t ticket = DrawActiveTicket(seed_ + 10, id, id / kMeanVersionsPerTicket);
    const std::string time = FormatTime(id * kSecondsPerTicket / kMeanVersionsPerTicket + 1);
    return {id,
            "Ticket",
            ticket,
            "update",
            std::to_string(GetTicketAssignee(ticket)),
            fmt::format(R"({{"minutes_spent":[0,{}],"updated_at":["{}","{}"]}})",
                        GetMinutesSpent(ticket), FormatTicketTime(ticket), time),
            time};
  }

  std::vector<int64_t> ListOrganizationTickets(int64_t organization) const {
    return ListNewestTickets(organization_positions_, GetFirstTicketPosition(organization),
                             GetFirstTicketPosition(organization + 1));
  }

  Query BuildIndexLookup(uint64_t key) const override {
    const Row user = GenerateUser(users_.SelectRowNumber(key));
    return {.sql = fmt::format(R"({} WHERE "users"."email" = ? LIMIT ?)", kSelectUsersSql),
            .arguments = {user[2], 1},
            .expected_rows = {user},
            .leaf_rounds = 2};
  }

  Query BuildPrimaryKeyLookup(uint64_t key) const override {
    return BuildFind(tickets_, tickets_.SelectRowNumber(key));
  }

  // The foreign key's index lacks `created_at`, so SQLite sorts all the organization's tickets.
  Query BuildList(uint64_t key) const override {
    const int64_t organization = users_.SelectRowNumber(key) / kUsersPerOrganization;
    Query query{
        .sql = R"(SELECT "tickets".* FROM "tickets" WHERE "tickets"."organization_id" = ? )"
               R"(AND "tickets"."created_at" < ? ORDER BY "tickets"."created_at" DESC )"
               R"(LIMIT ? OFFSET ?)",
        .arguments = {organization, FormatTicketTime(tickets_.row_count), kTicketsPerPage, 0},
        .leaf_rounds = 2};
    for (const int64_t ticket : ListOrganizationTickets(organization)) {
      query.expected_rows.push_back(GenerateTicket(ticket));
    }
    return query;
  }

  // An agent's newest tickets, with `eager_load(:requester, :organization)`.
  Query BuildJoin(uint64_t key) const override {
    const int64_t agent = users_.SelectRowNumber(key) / kUsersPerAgent;
    Query query{
        .sql = R"(SELECT "tickets"."id" AS t0_r0, "tickets"."subject" AS t0_r1, )"
               R"("users"."id" AS t1_r0, "users"."name" AS t1_r1, "organizations"."id" AS t2_r0, )"
               R"("organizations"."name" AS t2_r1 FROM "tickets" )"
               R"(LEFT OUTER JOIN "users" ON "users"."id" = "tickets"."requester_id" )"
               R"(LEFT OUTER JOIN "organizations" )"
               R"(ON "organizations"."id" = "tickets"."organization_id" )"
               R"(WHERE "tickets"."assignee_id" = ? AND "tickets"."id" < ? )"
               R"(ORDER BY "tickets"."id" DESC LIMIT ?)",
        .arguments = {agent * kUsersPerAgent, tickets_.row_count, kTicketsPerPage},
        .leaf_rounds = 3};
    for (const int64_t ticket : ListNewestTickets(agent_positions_, agent * kTicketsPerAgent,
                                                  (agent + 1) * kTicketsPerAgent)) {
      const int64_t requester = GetTicketRequester(ticket);
      const int64_t organization = requester / kUsersPerOrganization;
      query.expected_rows.push_back({ticket, GetTicketSubject(ticket), requester,
                                     GetUserName(requester), organization,
                                     GetOrganizationName(organization)});
    }
    return query;
  }

  Query BuildRange(uint64_t key) const override {
    Query query = tickets_.BuildRange(key, "minutes_spent",
                                      [this](int64_t ticket) { return GetMinutesSpent(ticket); });
    query.sql = R"(SELECT COUNT(*), SUM("tickets"."minutes_spent") FROM "tickets" )"
                R"(WHERE "tickets"."created_at" BETWEEN ? AND ?)";
    for (Value& bound : query.arguments) bound = FormatTicketTime(std::get<int64_t>(bound));
    query.leaf_rounds = 2;
    return query;
  }

  // The last two queries are those of `ticket.comments.order(:id).preload(:author)`.
  std::vector<Query> BuildPageLoad(uint64_t key) const override {
    const int64_t organization = users_.SelectRowNumber(key) / kUsersPerOrganization;
    const int64_t ticket = ListOrganizationTickets(organization).front();
    Query comments{.sql = R"(SELECT "comments".* FROM "comments" WHERE "comments"."ticket_id" = ? )"
                          R"(ORDER BY "comments"."id" ASC)",
                   .arguments = {ticket},
                   .leaf_rounds = 2};
    std::set<int64_t> author_ids;
    const int64_t end_id =
        std::min((ticket + kActiveTicketCount) * kMeanCommentsPerTicket, comments_.row_count);
    for (int64_t id = ticket * kMeanCommentsPerTicket; id < end_id; ++id) {
      if (GetCommentTicket(id) != ticket) continue;
      comments.expected_rows.push_back(GenerateComment(id));
      author_ids.insert(GetCommentAuthor(id));
    }
    Query authors{.sql = fmt::format(R"({} WHERE "users"."id" IN ({}))", kSelectUsersSql,
                                     fmt::join(std::string(author_ids.size(), '?'), ", ")),
                  .arguments = Row(author_ids.begin(), author_ids.end()),
                  .leaf_rounds = 1};
    for (const int64_t id : author_ids) authors.expected_rows.push_back(GenerateUser(id));
    return {BuildIndexLookup(key), BuildFind(organizations_, organization), BuildList(key),
            comments, authors};
  }

  // A user opens a ticket. The transaction is one request, so SQL passes on the new ticket's id.
  Operation BuildInsert(uint64_t key, uint64_t write_id) const override {
    const int64_t user = users_.SelectRowNumber(key);
    const std::string token = GenerateToken(write_id);
    const std::string body = GenerateText(write_id, 40);
    const std::string time = FormatTicketTime(tickets_.row_count);
    Operation write = BuildPointUpdate(key, write_id);
    write.queries.push_back(
        tickets_.BuildInsert({user / kUsersPerOrganization, user,
                              GetTicketAssignee(DrawInteger(key, 1, tickets_.row_count)), token,
                              GenerateText(write_id + 1, 6), "open", 1, 0, time, time}));
    write.queries.push_back(
        {.sql = R"(INSERT INTO "comments" ("ticket_id", "author_id", "body", "created_at", )"
                R"("updated_at") VALUES (last_insert_rowid(), ?, ?, ?, ?))",
         .arguments = {user, body, time, time},
         .leaf_rounds = 1});
    write.queries.push_back(
        {.sql = R"(INSERT INTO "versions" ("item_type", "item_id", "event", "whodunnit", )"
                R"("created_at") VALUES (?, (SELECT "id" FROM "tickets" WHERE "token" = ?), )"
                R"(?, ?, ?))",
         .arguments = {"Ticket", token, "create", std::to_string(user), time},
         .leaf_rounds = 1});
    write.read_back = {
        .sql =
            "SELECT c.body, v.event FROM tickets t JOIN comments c ON c.ticket_id = t.id "
            "JOIN versions v ON v.item_type = 'Ticket' AND v.item_id = t.id WHERE t.token = ?",
        .arguments = {token},
        .expected_rows = {{body, "create"}}};
    return write;
  }

  Operation BuildPointUpdate(uint64_t key, uint64_t write_id) const override {
    return users_.BuildPointUpdate(key, write_id, 1);
  }

  uint64_t seed_;
  Table organizations_;
  Table users_;
  Table tickets_;
  Table comments_;
  Table versions_;
  // The tickets of one organization, and of one agent, have consecutive positions.
  Permutation organization_positions_;
  Permutation agent_positions_;
};

}  // namespace

std::unique_ptr<Dataset> CreateHelpdeskDataset(uint64_t seed, int64_t scale) {
  return std::make_unique<HelpdeskDataset>(seed, scale);
}

}  // namespace wakedb::bench
