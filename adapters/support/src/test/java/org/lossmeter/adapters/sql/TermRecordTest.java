package org.lossmeter.adapters.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class TermRecordTest {
  private static final TermRecord PRIMARY = new TermRecord(2, "database-2", List.of("database-3"));

  @Test
  void transitionsAreIdempotentAndSurviveJson() throws IOException {
    TermRecord fenced = TermRecord.parseJson("").adoptTerm(2);

    assertThat(TermRecord.parseJson(fenced.formatJson()).adoptTerm(2)).isEqualTo(fenced);
    assertThat(
            TermRecord.parseJson(PRIMARY.formatJson())
                .adoptPrimary(2, "database-2", List.of("database-3")))
        .isEqualTo(PRIMARY);
  }

  @Test
  void earlierTermAndSecondPrimaryAreRefused() {
    assertThatIOException().isThrownBy(() -> PRIMARY.adoptTerm(1));
    assertThatIOException().isThrownBy(() -> PRIMARY.adoptTerm(2));
    assertThatIOException().isThrownBy(() -> PRIMARY.adoptPrimary(2, "database-1", List.of()));
  }
}
