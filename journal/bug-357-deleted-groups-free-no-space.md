# Bug 357: Deleting groups with large records frees no space for a refused group (open)

**Found by.** A model that attacked the storage fixes.

**How it showed.** 760 groups with 1,000 admins each were deleted, and a backlog of half the quota still got `storage_full`.

**Cause** (from the code, not confirmed). Only a checkpoint frees deleted records. One was requested on a full disk, but not while a group was refused for its share, and deletions add too little log to make one due.

**Tried, and not kept.** A host that limits a share started a checkpoint once its live size was a 128th of the capacity below that of the last one. The script passed its one run, as it does in one of five without a fix.
A host test that deleted 200 such groups saved 91 further sends both with and without the change, where over 300 were expected. So the checkpoint may not suffice: check whether the state is compacted after it.

**Test.** tests/known_bugs/histories/deleted_groups_free_no_space.py, expected to fail.
