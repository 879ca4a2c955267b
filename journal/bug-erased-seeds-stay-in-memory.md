# Erased seeds stay in the servers' memory (open)

**Found by** a model that tested the guards and the operators' tools at `aeb6ae80`, on real servers, in three tries of three.

**How it showed.** Save four books, restart all servers, and run a night with a refresh. Thirty seconds after all seven report the old seeds erased, five to seven still have all 15 old seeds of some books in their memory. After another restart none has.

**Cause,** by reading: `BookSeedFile::get` and `read` in `custody`, and `FjallStore::get` in `server`, copy seeds into buffers that are never overwritten. Which copy survives was not traced.

**Fix.** None was tried, and there is no test yet.
