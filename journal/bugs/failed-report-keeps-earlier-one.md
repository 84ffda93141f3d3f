# A failed `report --output` keeps the earlier report (not a bug)

**Suspected by** a reading of the code (by a model).

`report` verifies every campaign before it writes a file, and fails with an error and its exit code. The earlier report stays, and names
the campaigns that it covers. Deleting it lost: a mistyped or damaged directory would destroy a report that cannot be made again.
