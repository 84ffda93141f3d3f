package org.lossmeter.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Recording;
import org.lossmeter.rules.trial.RoundsBuilder;

class WriteListingTest {
  private static final String HEADER = "client_id,sequence,offset,outcome,node,round";

  @Test
  void listsRoundAndOffsetFromThatRoundsFault() throws IOException {
    assertThat(listLostWrites(null))
        .containsExactly(
            HEADER, "1,1,-10,acknowledged,database-1,1", "1,42,11,acknowledged,database-3,2");
    assertThat(listLostWrites(2)).containsExactly(HEADER, "1,42,11,acknowledged,database-3,2");
    assertThatThrownBy(() -> listLostWrites(3)).hasMessage("--round is 3; expected 1 to 2");
  }

  private static List<String> listLostWrites(Integer round) throws IOException {
    RoundsBuilder builder = new RoundsBuilder(2, 1);
    IdentitySet first = builder.sendWrites(1, Outcome.ACKNOWLEDGED);
    builder.injectFault();
    builder.finishRound(builder.createRows(first), false);
    builder.injectFault();
    Recording recording =
        builder.build(builder.createRows(first, builder.sendWrites(1, Outcome.ACKNOWLEDGED)));
    StringBuilder output = new StringBuilder();
    WriteListing.writeCsv(recording, WriteListing.Selection.LOST, round, output);
    return output.toString().lines().toList();
  }
}
