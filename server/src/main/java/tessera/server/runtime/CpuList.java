package tessera.server.runtime;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Distinct cores in a given order, written as Linux writes them: {@code 4-7,12}. */
public record CpuList(List<Integer> cores) {
  private static final Pattern RANGE = Pattern.compile("(\\d{1,4})(?:-(\\d{1,4}))?");

  public static CpuList parse(String text) {
    return new CpuList(
        Arrays.stream(text.split(",", -1))
            .flatMapToInt(CpuList::range)
            .distinct()
            .boxed()
            .toList());
  }

  private static IntStream range(String text) {
    Matcher range = RANGE.matcher(text.strip());
    if (range.matches()) {
      int first = Integer.parseInt(range.group(1));
      int last = range.group(2) == null ? first : Integer.parseInt(range.group(2));
      if (first <= last) {
        return IntStream.rangeClosed(first, last);
      }
    }
    throw new StartupException("--cpus takes cores and ranges of cores, as in 4-7,12");
  }

  public int size() {
    return cores.size();
  }

  CpuList slice(int from, int to) {
    return new CpuList(cores.subList(from, to));
  }

  @Override
  public String toString() {
    return cores.stream().map(String::valueOf).collect(Collectors.joining(","));
  }
}
