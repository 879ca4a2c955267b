# Empty blocks in a PDF hung the importer

**How it showed.** A PDF of 6 kB took 12 s in a debug build, and one of 40 kB was ended after 23 s. The stated bound for either is under 6 s.

**Cause.** An empty block of deflate has ten bits and unpacks to nothing, but the library builds its tables for each, in about 3 µs. The budget counted such bytes like any others, and let them be read
200 times over: by a table that names itself as the previous one, or by many attachments in one place.

**Fix.** The scan and the tables may each unpack only twice the file's length of compressed bytes, and 64 KiB. Those files are now refused in under 0.3 s. A file of nothing but empty blocks takes 4.5 s a megabyte.

**Test.** `a_pdfs_stream_is_not_unpacked_again_and_again`.
