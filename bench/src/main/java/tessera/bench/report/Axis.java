package tessera.bench.report;

import java.util.Map;
import java.util.TreeMap;

/** A chart axis: a linear or logarithmic range, and its labels. */
record Axis(double low, double high, boolean logarithmic, Map<Double, String> ticks) {
  /** Returns a logarithmic axis of whole decades that covers the values. */
  static Axis decades(double least, double most, String unit) {
    int first = (int) Math.floor(Math.log10(least));
    int last = Math.max(first + 1, (int) Math.ceil(Math.log10(most)));
    var ticks = new TreeMap<Double, String>();
    for (int power = first; power <= last; power++) {
      double value = Math.pow(10, power);
      ticks.put(value, Text.format("%,." + Math.max(0, -power) + "f", value) + unit);
    }
    return new Axis(Math.pow(10, first), Math.pow(10, last), true, ticks);
  }

  /** Returns a linear axis with labels at round numbers. */
  static Axis plain(double low, double high, String unit) {
    double rough = Math.max(1, (high - low) / 8);
    double decade = Math.pow(10, Math.floor(Math.log10(rough)));
    double step =
        decade * (rough > 5 * decade ? 10 : rough > 2 * decade ? 5 : rough > decade ? 2 : 1);
    var ticks = new TreeMap<Double, String>();
    for (long i = (long) Math.ceil(low / step); i * step <= high; i++) {
      ticks.put(i * step, Text.format("%,.0f", i * step) + unit);
    }
    return new Axis(low, high, false, ticks);
  }

  /**
   * Maps a value to the range 0 to 1. A value off the scale, such as an infinite latency, is drawn
   * at the edge.
   */
  double place(double value) {
    double share =
        logarithmic ? Math.log(value / low) / Math.log(high / low) : (value - low) / (high - low);
    return Math.max(0, Math.min(1, share));
  }
}
