package org.lossmeter.report.html;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Numbers;
import org.lossmeter.result.LossWindow;
import org.lossmeter.result.WindowSummary;

/**
 * The geometry of the loss-window plot: clients from top to bottom, sequence offsets from left to
 * right. The offset axis is logarithmic on both sides of 0, since client rates differ by orders of
 * magnitude. Clients without a marker have no offsets and are omitted.
 *
 * @param bandCount the number of horizontal bands; adjacent clients share one if the plot is
 *     size-limited
 * @param lostPath SVG path data, with one horizontal segment per run of lost offsets
 * @param injectionPath SVG path data of the area between the {@code before} and {@code after}
 *     markers
 */
public record LossPlot(
    int clientCount,
    int firstClientId,
    int lastClientId,
    int bandCount,
    String lostPath,
    String injectionPath,
    int faultX,
    List<AxisTick> ticks) {
  public static final int WIDTH = AxisTick.WIDTH;

  private static final int MAX_BANDS = 200;
  private static final int MIN_TICK_DISTANCE = 75;

  /** Maps offsets from {@code min} to {@code max} onto the plot's width. */
  private record Scale(double min, double max) {
    int toX(double offset) {
      return (int)
          Math.round(
              WIDTH * (transform(offset) - transform(min)) / (transform(max) - transform(min)));
    }

    private static double transform(double offset) {
      return Math.signum(offset) * StrictMath.log1p(Math.abs(offset));
    }
  }

  /** Returns a plot of at most {@code maxSegments} segments, or null if no window has offsets. */
  static @Nullable LossPlot of(List<LossWindow> allWindows, int maxSegments) {
    List<LossWindow> windows =
        allWindows.stream().filter(window -> window.before() != null).toList();
    if (windows.isEmpty()) {
      return null;
    }
    Scale scale = fitScale(windows);
    int bandCount = Math.min(windows.size(), MAX_BANDS);
    List<String> segments = listSegments(windows, bandCount, scale);
    while (segments.size() > maxSegments && bandCount > 1) {
      bandCount /= 2;
      segments = listSegments(windows, bandCount, scale);
    }
    return new LossPlot(
        windows.size(),
        windows.get(0).clientId(),
        windows.get(windows.size() - 1).clientId(),
        bandCount,
        String.join("", segments),
        traceInjection(windows, bandCount, scale),
        scale.toX(0),
        listTicks(scale));
  }

  private static Scale fitScale(List<LossWindow> windows) {
    double min = -5;
    double max = 5;
    for (LossWindow window : windows) {
      WindowSummary extent = WindowSummary.of(window);
      min = Math.min(min, Objects.requireNonNull(extent.firstOffset()).doubleValue());
      max =
          Math.max(
              max,
              (double)
                  Math.max(Objects.requireNonNull(extent.lastOffset()), getResolution(window)));
    }
    return new Scale(2 * min, 2 * max);
  }

  private static List<String> listSegments(List<LossWindow> windows, int bandCount, Scale scale) {
    List<String> segments = new ArrayList<>();
    for (int band = 0; band < bandCount; band++) {
      BitSet columns = new BitSet(WIDTH);
      for (LossWindow window : selectBand(windows, band, bandCount)) {
        for (LossWindow.LostRange range : window.listCoveringRanges()) {
          // The write at offset n covers the interval from n - 1 to n, so offset 0 ends at the
          // fault.
          int left = scale.toX(Objects.requireNonNull(range.firstOffset()).doubleValue() - 1);
          columns.set(
              left,
              Math.max(
                  left + 1, scale.toX(Objects.requireNonNull(range.lastOffset()).doubleValue())));
        }
      }
      int start = columns.nextSetBit(0);
      while (start >= 0) {
        int end = columns.nextClearBit(start);
        segments.add("M" + start + " " + band + "H" + end);
        start = columns.nextSetBit(end);
      }
    }
    return segments;
  }

  private static String traceInjection(List<LossWindow> windows, int bandCount, Scale scale) {
    StringBuilder path = new StringBuilder("M" + scale.toX(0) + " 0");
    int previousX = scale.toX(0);
    for (int band = 0; band < bandCount; band++) {
      int x =
          scale.toX(
              (double)
                  selectBand(windows, band, bandCount).stream()
                      .mapToLong(LossPlot::getResolution)
                      .max()
                      .orElseThrow());
      if (x != previousX) {
        path.append('V').append(band).append('H').append(x);
      }
      previousX = x;
    }
    return path + "V" + bandCount + "H" + scale.toX(0) + "Z";
  }

  private static List<AxisTick> listTicks(Scale scale) {
    List<AxisTick> ticks = new ArrayList<>(List.of(new AxisTick(scale.toX(0), "0")));
    for (int sign : new int[] {-1, 1}) {
      int previousX = scale.toX(0);
      for (double offset = 10.0 * sign;
          offset >= scale.min() && offset <= scale.max();
          offset *= 10) {
        if (Math.abs(scale.toX(offset) - previousX) >= MIN_TICK_DISTANCE) {
          previousX = scale.toX(offset);
          ticks.add(new AxisTick(previousX, Numbers.formatOffset((long) offset)));
        }
      }
    }
    return ticks;
  }

  private static List<LossWindow> selectBand(List<LossWindow> windows, int band, int bandCount) {
    return windows.subList(
        band * windows.size() / bandCount, (band + 1) * windows.size() / bandCount);
  }

  private static long getResolution(LossWindow window) {
    return Objects.requireNonNull(window.resolution());
  }
}
