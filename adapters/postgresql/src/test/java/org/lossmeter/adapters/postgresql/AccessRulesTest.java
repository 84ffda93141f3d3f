package org.lossmeter.adapters.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AccessRulesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      true  | hostssl replication standby 192.0.2.0/24 md5 # reject others
      true  | host all, replication "a b","standby" 192.0.2.0 255.255.255.0 trust
      true  | host replication +standbys all md5
      true  | host @databases all all md5
      true  | include_dir rules
      true  | host replication all 192.0.2.9/32 reject;host replication all all md5
      false | host replication all all reject;host replication all all md5
      false | host replication all 192.0.2.0 255.255.255.0 reject
      false | host all all all trust;local replication all trust;#host replication all all trust
      false | host "replication" all all trust
      false | host replication standby2 all trust
      """)
  void deniesOnlyWhatNoAddressCouldUse(boolean expected, String lines) {
    AccessRules rules = new AccessRules("pg_hba.conf", List.of(lines.split(";", -1)));

    assertThat(rules.mayAdmitStandby("standby")).isEqualTo(expected);
  }
}
