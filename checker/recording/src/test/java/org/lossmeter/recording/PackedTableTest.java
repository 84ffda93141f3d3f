package org.lossmeter.recording;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.recording.file.PackedTable;
import org.lossmeter.recording.file.ReadTable;

class PackedTableTest {
  @Test
  void randomMarkersAndReadsSurviveEncoding() throws IOException {
    for (int seed = 0; seed < 50; seed++) {
      Random random = new Random(seed);
      List<Marker> markers = new ArrayList<>();
      for (String step : List.of("fault", "a,\"b\"\n", "round-2/fault")) {
        for (int clientId : random.ints(1, 30).distinct().limit(random.nextInt(10)).toArray()) {
          long before = random.nextLong(1L << random.nextInt(50));
          markers.add(new Marker(clientId, step, before, before + random.nextInt(3)));
        }
      }
      ReadRows rows =
          new ReadRows(
              RowScan.of(drawRows(random)), RowScan.of(drawRows(random)), drawRows(random));
      ByteArrayOutputStream encoded = new ByteArrayOutputStream();
      PackedTable.encode(Markers.of(markers), Map.of("read", rows, "empty", ReadRows.empty()))
          .writeTo(encoded);

      Map<String, IdentitySet> decoded = new HashMap<>();
      ReadTable reads = new ReadTable(decoded);
      assertThat(
              PackedTable.decode(new ByteArrayInputStream(encoded.toByteArray()), reads)
                  .listByClient())
          .containsExactlyInAnyOrderElementsOf(markers);
      assertThat(reads.getNames()).containsExactlyInAnyOrder("read", "empty");
      assertThat(decoded)
          .containsEntry("read/state", rows.state().valid())
          .containsEntry("read/log", rows.log().valid())
          .containsEntry("read/missing", rows.missing());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2,a,marker,1,1,1",
        "1,a,marker,1 1,1,1",
        "1,a,marker,1,-1,0",
        "1,a,state,1,1,-1",
        "1,a,other,1,1,1",
        "1,a,log,1,x,1",
        "1,a,log,4294967296,1,1",
        "1,a,log,1,9223372036854775807,1"
      })
  void refusesMalformedLine(String line) throws IOException {
    ByteArrayOutputStream encoded = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(encoded)) {
      output.write(
          ("line,name,source,client_deltas,start_deltas,end_offsets\n" + line).getBytes(UTF_8));
    }
    assertThatThrownBy(
            () ->
                PackedTable.decode(
                    new ByteArrayInputStream(encoded.toByteArray()),
                    new ReadTable(new HashMap<>())))
        .isInstanceOfAny(IllegalArgumentException.class, ArithmeticException.class)
        .hasMessageNotContaining("header");
  }

  private static IdentitySet drawRows(Random random) {
    IdentitySet rows = new IdentitySet();
    for (int remaining = random.nextInt(20); remaining > 0; remaining--) {
      long first = random.nextLong(1L << random.nextInt(50));
      rows.add(random.nextInt(1, 6), first, first + random.nextInt(100));
    }
    return rows;
  }
}
