# 1454: A successor does not regain the groups of a second home site

- **Found by** a tester, which is a model. It is a further case of [1426](bug-1425-successor-undoes-home-site.md). **Open.**
- **How it showed:** A storage peer that knew two home sites joined late. The groups of one stayed unreachable, although no client had used their prefix.
- **Cause,** by reading: A site's range of shards is its position in `Homes::sites`. `list_missing_homes` keeps only the names of the sites, so the repeated command can give a site another position. The groups' old range then makes their prefix count as used.
- **Fix:** None was tried. The repetition would have to name the position, and to handle one that the successor has given to another site.
- **Test:** tests/durability/test_second_home_site.py, as an expected failure.
