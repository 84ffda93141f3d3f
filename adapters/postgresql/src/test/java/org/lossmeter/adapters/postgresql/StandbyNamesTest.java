package org.lossmeter.adapters.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StandbyNamesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      FIRST 1 (db2, db3)  | x x x | n1 | FIRST 1 ("n2", "n3")
      db2                 | x x x | n2 | FIRST 1 ("n3")
      db2                 | x x x | n3 | FIRST 1 ("n2")
      FIRST 1 (db2, db3)  | x x x | n3 | FIRST 1 ("n2", "n1")
      any 2(*)            | x x x | n1 | ANY 2 ("*")
      2 (C, "b")          | a b c | n1 | FIRST 2 ("n3", "n2")
      ANY 1 (misspelt, c) | a b c | n1 | ANY 1 ("misspelt", "n3")
      x                   | x x x | n1 | FIRST 1 ("n1", "n2", "n3")
      n3, other, third    | x x x | n1 | FIRST 1 ("n3", "n2", "third")
      """)
  void translatesTheUsersNames(String value, String userNames, String primary, String expected) {
    String[] names = userNames.split(" ", -1);
    Map<String, String> namesByNode =
        new TreeMap<>(Map.of("n1", names[0], "n2", names[1], "n3", names[2]));

    assertThat(StandbyNames.parseValue(value).translateNames(primary, namesByNode).formatValue())
        .isEqualTo(expected);
  }

  @Test
  void parsesEveryFormattedValue() {
    Random random = new Random(1);
    List<String> tokens = List.of("a", "ANY", "1", " ", ",", "(", ")", "\"", "*", "-");
    for (int run = 0; run < 2_000; run++) {
      List<String> names =
          Stream.generate(
                  () ->
                      random
                          .ints(1 + random.nextInt(5), 0, tokens.size())
                          .mapToObj(tokens::get)
                          .collect(Collectors.joining()))
              .limit(1 + random.nextInt(4))
              .toList();
      StandbyNames expected =
          new StandbyNames(random.nextBoolean() ? "ANY" : "FIRST", 1 + random.nextInt(6), names);

      assertThat(StandbyNames.parseValue(expected.formatValue())).isEqualTo(expected);
    }
  }
}
