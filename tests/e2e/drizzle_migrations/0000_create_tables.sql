CREATE TABLE `users` (`id` integer PRIMARY KEY AUTOINCREMENT, `name` text NOT NULL UNIQUE);
--> statement-breakpoint
CREATE TABLE `posts` (`id` integer PRIMARY KEY, `user_id` integer REFERENCES `users` ON DELETE cascade);
