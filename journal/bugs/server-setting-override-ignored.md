# An override in another spelling was ignored

Found by an independent tester (a model).

**Symptom.** A campaign shared `rpl_semi_sync_source_timeout: 86400000`, and a profile set `rpl_semi_sync_master_timeout: 1000`.
The profile ran without a fallback and got `zero_loss`. In the shared spelling, it lost 252 writes.

**Cause.** Layers merged `database.settings` by the literal name. Both entries reached the adapter, where the alphabetically last won.
The same held for `--set`, hyphens, letter case, MySQL's prefixes, and aliases in all three adapters.

**Fix.** Each adapter maps a variable's names to one key, and only the last layer's spelling remains. Two spellings with different
values in one mapping are refused as set twice. So is a MariaDB abbreviation beside the full name, which only the server's program
can expand. A `loose_` setting is translated to the server's spelling, because it now replaces the others.

**Rerun.** On MySQL 9.6, with the second spelling in `--set`: `zero_loss` before the fix, and 475 lost writes after it.

A rerun also showed that PostgreSQL's `sort_mem` beside a file's `work_mem` failed set-up. Files now use the current name too, which
`ConfigurationInspectorTest.overrideReplacesAnAliasInTheFile` checks.

**Cost.** Those refusals, and one call of `mysqld --help` per `loose_` setting. Aliases without a common stem are listed by hand.

**Tests.** `laterOverrideReplacesAnotherSpelling` in `MysqlSettingsTest` and `PostgresqlSettingsTest`,
`RedisFilesTest.shouldReplaceAnotherSpellingOfAnOverride`, `MysqlSettingsTest.overrideReplacesAnotherSpellingOfTheFile` and
`twoSpellingsInOneMappingMustHaveEqualValues`, `MysqlInspectionTest.abbreviatedSettingMustNotRepeatAnother` and
`looseOverrideAppliesInEitherSpelling`. All 14 cases failed without the fix.
