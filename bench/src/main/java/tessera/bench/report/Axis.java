package tessera.bench.report;

import java.util.Map;
import java.util.TreeMap;

/** A range of values, plain or logarithmic, and the labels along it. */
record Axis(double low, double high, boolean logarithmic, Map<Double, String> ticks) {
  /** Whole decades around the values. */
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

  /** With labels at round numbers. */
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

  /** From 0 to 1. What is off the scale, such as a wait for ever, is drawn at its edge. */
  double place(double value) {
    double share =
        logarithmic ? Math.log(value / low) / Math.log(high / low) : (value - low) / (high - low);
    return Math.max(0, Math.min(1, share));
  }
}
