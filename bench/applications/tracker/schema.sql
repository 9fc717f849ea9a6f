-- An issue tracker in the style of Prisma: random text keys, times in milliseconds, an implicit many-to-many table.
CREATE TABLE "_prisma_migrations" ("id" TEXT PRIMARY KEY NOT NULL, "migration_name" TEXT NOT NULL, "finished_at" DATETIME);
CREATE TABLE "User" ("id" TEXT NOT NULL PRIMARY KEY, "email" TEXT NOT NULL, "name" TEXT, "settings" TEXT NOT NULL);
CREATE UNIQUE INDEX "User_email_key" ON "User" ("email");
CREATE TABLE "Project" ("id" TEXT NOT NULL PRIMARY KEY, "name" TEXT NOT NULL, "description" TEXT,
  "ownerId" TEXT NOT NULL REFERENCES "User" ("id") ON DELETE RESTRICT ON UPDATE CASCADE);
CREATE INDEX "Project_ownerId_idx" ON "Project" ("ownerId");
CREATE TABLE "Issue" ("id" TEXT NOT NULL PRIMARY KEY, "title" TEXT NOT NULL, "description" TEXT NOT NULL, "status" TEXT NOT NULL,
  "estimate" REAL, "createdAt" DATETIME NOT NULL,
  "projectId" TEXT NOT NULL REFERENCES "Project" ("id") ON DELETE CASCADE ON UPDATE CASCADE,
  "assigneeId" TEXT REFERENCES "User" ("id") ON DELETE SET NULL ON UPDATE CASCADE);
CREATE INDEX "Issue_projectId_createdAt_idx" ON "Issue" ("projectId", "createdAt");
CREATE INDEX "Issue_assigneeId_status_idx" ON "Issue" ("assigneeId", "status");
CREATE TABLE "Comment" ("id" TEXT NOT NULL PRIMARY KEY, "body" TEXT NOT NULL, "createdAt" DATETIME NOT NULL,
  "issueId" TEXT NOT NULL REFERENCES "Issue" ("id") ON DELETE CASCADE ON UPDATE CASCADE,
  "authorId" TEXT NOT NULL REFERENCES "User" ("id") ON DELETE RESTRICT ON UPDATE CASCADE);
CREATE INDEX "Comment_issueId_idx" ON "Comment" ("issueId");
CREATE INDEX "Comment_authorId_createdAt_idx" ON "Comment" ("authorId", "createdAt");
CREATE TABLE "Label" ("id" TEXT NOT NULL PRIMARY KEY, "name" TEXT NOT NULL, "color" TEXT NOT NULL);
CREATE TABLE "_IssueToLabel" ("A" TEXT NOT NULL REFERENCES "Issue" ("id") ON DELETE CASCADE ON UPDATE CASCADE,
  "B" TEXT NOT NULL REFERENCES "Label" ("id") ON DELETE CASCADE ON UPDATE CASCADE);
CREATE UNIQUE INDEX "_IssueToLabel_AB_unique" ON "_IssueToLabel" ("A", "B");
CREATE INDEX "_IssueToLabel_B_index" ON "_IssueToLabel" ("B");
