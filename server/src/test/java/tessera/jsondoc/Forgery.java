package tessera.jsondoc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tessera.app.StateHash;

/** Two different {@code json} documents that have one running hash. */
public record Forgery(byte[] genuine, byte[] forged) {
  public static final Forgery FOUND = search();

  private record Sum(StateHash value, List<String> plus, List<String> minus) {}

  /**
   * Each member is true or false. Subtracting neighbouring differences of their hashes from each
   * other finds choices that cancel out (Wagner's generalised birthday search).
   */
  private static Forgery search() {
    var sums = new ArrayList<Sum>();
    for (int i = 0; i < 1 << 18; i++) {
      String name = "m" + i;
      StateHash whenTrue = Hashes.ofMember(name, Scalar.TRUE.hash());
      StateHash whenFalse = Hashes.ofMember(name, Scalar.FALSE.hash());
      sums.add(new Sum(whenTrue.minus(whenFalse), List.of(name), List.of()));
    }
    while (sums.stream().noneMatch(sum -> sum.value().equals(StateHash.ZERO))) {
      sums.sort(
          comparingLong((Sum sum) -> sum.value().high())
              .thenComparingLong(sum -> sum.value().low()));
      var differences = new ArrayList<Sum>();
      for (int i = 0; i < sums.size(); i += 2) {
        Sum less = sums.get(i);
        Sum more = sums.get(i + 1);
        differences.add(
            new Sum(
                more.value().minus(less.value()),
                Stream.concat(more.plus().stream(), less.minus().stream()).toList(),
                Stream.concat(more.minus().stream(), less.plus().stream()).toList()));
      }
      sums = differences;
    }
    Sum zero =
        sums.stream().filter(sum -> sum.value().equals(StateHash.ZERO)).findFirst().orElseThrow();
    return new Forgery(flags(zero.plus(), zero.minus()), flags(zero.minus(), zero.plus()));
  }

  private static byte[] flags(List<String> set, List<String> clear) {
    return Stream.concat(
            set.stream().map("\"%s\":true"::formatted),
            clear.stream().map("\"%s\":false"::formatted))
        .collect(joining(",", "{", "}"))
        .getBytes(UTF_8);
  }
}
