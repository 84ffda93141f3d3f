package org.lossmeter.report.comparison;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Lists;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.result.CampaignRow;

/**
 * The rows of one fault on both sides. A label depends on the other faults of its campaign, so
 * labels alone do not pair them.
 *
 * @param a null if the fault did not run on that side; likewise {@code b}
 */
record FaultPair(@Nullable CampaignRow a, @Nullable CampaignRow b) {
  /** Pairs faults of one type by their settings, else by their labels, else as the last two. */
  static List<FaultPair> pairFaults(ComparisonSide a, ComparisonSide b) {
    List<CampaignRow> unpairedA = new ArrayList<>(a.listFaults());
    List<CampaignRow> unpairedB = new ArrayList<>(b.listFaults());
    Map<CampaignRow, CampaignRow> rowsAByB = new HashMap<>();
    List<BiFunction<ComparisonSide, CampaignRow, Object>> criteria =
        List.of(
            FaultPair::readFaultSettings,
            (side, row) -> Phrases.describeFault(row),
            (side, row) -> row.fault());
    for (BiFunction<ComparisonSide, CampaignRow, Object> criterion : criteria) {
      Map<List<Object>, List<CampaignRow>> groupsA = groupRows(a, unpairedA, criterion);
      groupRows(b, unpairedB, criterion)
          .forEach(
              (key, rowsB) -> {
                List<CampaignRow> rowsA = groupsA.getOrDefault(key, List.of());
                if (rowsA.size() == 1 && rowsB.size() == 1) {
                  rowsAByB.put(rowsB.get(0), rowsA.get(0));
                  unpairedA.removeAll(rowsA);
                  unpairedB.removeAll(rowsB);
                }
              });
    }
    List<FaultPair> pairs = new ArrayList<>();
    b.listFaults().forEach(row -> pairs.add(new FaultPair(rowsAByB.get(row), row)));
    unpairedA.forEach(row -> pairs.add(new FaultPair(row, null)));
    return pairs;
  }

  /** Returns the label on side B, or else on side A. */
  String formatLabel() {
    return Phrases.describeFault(Objects.requireNonNull(b == null ? a : b));
  }

  private static Map<List<Object>, List<CampaignRow>> groupRows(
      ComparisonSide side,
      List<CampaignRow> rows,
      BiFunction<ComparisonSide, CampaignRow, Object> criterion) {
    return Lists.groupBy(
        List.copyOf(rows),
        row -> List.of(row.fault(), row.unplannedDatabaseFault(), criterion.apply(side, row)));
  }

  private static Map<String, String> readFaultSettings(ComparisonSide side, CampaignRow row) {
    Map<String, String> values = side.readSettings(row);
    values.keySet().removeIf(key -> !key.startsWith("fault."));
    return values;
  }
}
