package org.lossmeter.adapters.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_3;
import static org.lossmeter.adapters.testkit.ServerCluster.TIMEOUT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.adapters.testkit.RoundsCheck;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.recording.ProbeCodec;
import org.lossmeter.recording.observation.RestoreObservation;

@Tag("extended")
@Tag("postgresql")
class PostgresqlRoundsTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @ParameterizedTest
  @ValueSource(strings = {"postgresql"})
  void readsNewRowsAndRestoresADivergedPrimary(String type, @TempDir Path directory)
      throws IOException {
    RoundsCheck.checkRounds(cluster, directory, type, "data/global/pg_control");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void restoreReportsMissingRowsBeforeItRewinds(
      boolean damaged, boolean hasCursor, @TempDir Path directory) throws Exception {
    cluster.startCluster(directory, "postgresql", "replication.mode=sync", "fault.count=2");
    String attemptId = cluster.getContext().plan().attemptId();
    String table = ProbeTable.forAttempt(attemptId).name();
    SqlRow firstPage;
    try (SqlSessionPool pool =
        new SqlSessionPool(PostgresqlConnector.forAdministration(cluster.getContext()))) {
      firstPage =
          pool.runQuery(
              NODE_1,
              TIMEOUT,
              session -> {
                byte[] key = {'k'};
                byte[] value = new byte[1_000];
                for (int sequence = 1; sequence <= 20; sequence++) {
                  new ProbeCodec(attemptId)
                      .encodeHeader(1, sequence, key, 0, key.length, value, 0, value.length);
                  session.executeStatement("INSERT INTO " + table + " VALUES (?, ?)", key, value);
                }
                // A first read after the checkpoint would log a page image that repairs the damage.
                SqlRow page =
                    session.queryRow(
                        "SELECT pg_relation_filepath('%1$s') AS file, count(*) FROM %1$s WHERE ctid < '(1,0)'"
                            .formatted(table));
                session.executeStatement("CHECKPOINT");
                return page;
              });
    }
    String cursor;
    try (RowReader reader = cluster.createRowReader()) {
      cursor = hasCursor ? reader.takeCursor(NODE_1, RowReader.NO_CURSOR) : RowReader.NO_CURSOR;
    }
    cluster.killNode(NODE_1);
    if (damaged) {
      Files.write(
          directory.resolve(NODE_1 + "-data/server/data/" + firstPage.getText("file")),
          new byte[8192],
          StandardOpenOption.WRITE);
    }
    cluster.getAdmin().fence(NODE_2, 2);
    cluster.getAdmin().promote(NODE_2, 2, List.of(NODE_3), true);

    List<RestoreObservation> observations = cluster.restoreNode(NODE_1, NODE_2, cursor);

    Tuple rewound = tuple(RestoreObservation.Kind.REWOUND, 0L);
    assertThat(observations)
        .extracting(RestoreObservation::kind, RestoreObservation::rowCount)
        .isEqualTo(
            damaged
                ? List.of(
                    tuple(RestoreObservation.Kind.MISSING_ROWS, firstPage.getLong("count")),
                    rewound)
                : List.of(rewound));
  }
}
