package org.lossmeter.adapters.configuration;

import java.io.IOException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.settings.TrialSettings;

/** Adds to a server's reported settings what the team's files and the fault's steps do to them. */
public final class ServerDescription {
  private static final List<String> SUMMARY_FIELDS =
      List.of("configuration.digest", "configuration.overridden", "configuration.added");

  /** Reads the result of {@link ServerFiles#formatSummary} from a running server. */
  public interface SummaryQuery {
    String querySummary() throws IOException;
  }

  private ServerDescription() {}

  public static ServerObservation extendObservation(
      ServerObservation server, TrialSettings settings, SummaryQuery query) throws IOException {
    SortedMap<String, String> values = new TreeMap<>(server.settings());
    if (settings.database().configuration() != null) {
      String[] fields = query.querySummary().split(":", -1);
      if (fields.length != SUMMARY_FIELDS.size()) {
        throw new PermanentSetupException(server.node() + " does not run database.configuration");
      }
      for (int index = 0; index < fields.length; index++) {
        values.put(SUMMARY_FIELDS.get(index), fields[index]);
      }
    }
    return new ServerObservation(server.node(), server.version(), values);
  }
}
