ALTER TABLE `posts` ADD `tags` text;
