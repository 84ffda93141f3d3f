package org.lossmeter.database.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Json;
import org.lossmeter.database.log.LogPosition;
import org.lossmeter.settings.ReplicationMode;

class NodeReportTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void shouldEncodeTheSameJsonAsTheMapper(int trueFlagIndex) throws IOException {
    NodeReport report =
        new NodeReport(
            "database-1",
            2,
            trueFlagIndex == 0,
            3,
            trueFlagIndex == 1,
            trueFlagIndex == 2,
            trueFlagIndex == 3,
            trueFlagIndex == 4,
            trueFlagIndex == 0 ? null : "database-2",
            List.of("database-2", "quoted \" name"),
            List.of(),
            ReplicationMode.SEMI_SYNC,
            new LogPosition(4, 5, Long.MAX_VALUE),
            new LogPosition(6, 7, 8),
            new LogPosition(9, 10, 11),
            LogPosition.START);

    assertThat(new String(report.encodeJson(), UTF_8))
        .isEqualTo(new String(Json.toBytes(report), UTF_8));
  }
}
