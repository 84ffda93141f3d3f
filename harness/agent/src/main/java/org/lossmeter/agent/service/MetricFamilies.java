package org.lossmeter.agent.service;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.apache.commons.io.function.Uncheck;

/** Collects series, and formats them for Prometheus with the prefix {@code lossmeter_}. */
public final class MetricFamilies {
  private final MetricSnapshots.Builder families = MetricSnapshots.builder();

  public String formatText() {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    Uncheck.run(() -> PrometheusTextFormatWriter.create().write(text, families.build()));
    return text.toString(StandardCharsets.UTF_8);
  }

  /** A {@code name} that ends in {@code _total} is a counter, and any other a gauge. */
  public void addFamily(String name, Map<Labels, Number> samples) {
    String familyName = "lossmeter_" + name.replaceFirst("_total$", "");
    if (name.endsWith("_total")) {
      CounterSnapshot.Builder counter = CounterSnapshot.builder().name(familyName);
      samples.forEach(
          (labels, value) ->
              counter.dataPoint(
                  CounterDataPointSnapshot.builder()
                      .labels(labels)
                      .value(value.doubleValue())
                      .build()));
      families.metricSnapshot(counter.build());
    } else {
      GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(familyName);
      samples.forEach(
          (labels, value) ->
              gauge.dataPoint(
                  GaugeDataPointSnapshot.builder()
                      .labels(labels)
                      .value(value.doubleValue())
                      .build()));
      families.metricSnapshot(gauge.build());
    }
  }
}
