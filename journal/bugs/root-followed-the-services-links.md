# Root followed the service's links

**Found by** a model, reviewing 63808975.

**How it showed.** The server's account made `identity.key` a link to one of root's files, and `data/format-1` a link to another. Root's next `server backup` or `recover` stayed root, and truncated the second.

**Cause.** The command became the owner of the key, as `stat` gave it through links, and stayed root on any error.

**Fix.** It becomes the owner of the opened folder. Only in a folder of root's does it look at the key, and follows no link. An error ends it. It never keeps root's group, and hands `data/` over by a descriptor.

**Test.** `no_link_in_the_servers_folder_makes_root_write_as_root`.

**Cost.** None. A folder of root's group gives files the group 65534.
