package tessera.sim.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import tessera.sim.check.Tag;

/** Builds the JSON of operations on a berth plan. */
public final class Ops {
  /** Every simulated board starts with this equipment. */
  public static final String INIT =
      "{\"berths\":[\"B1\",\"B2\",\"B3\",\"B4\"],\"cranes\":[\"C1\",\"C2\",\"C3\",\"C4\"]}";

  /** A placeholder for the {@link Tag} of the edit that contains the operation. */
  private static final String TAG = "$tag";

  private Ops() {}

  public static String book(String call, String berth, long start, long end, String... cranes) {
    return json(
        "{'op':'book','call':{'id':'"
            + call
            + "','berth':'"
            + berth
            + "','cranes':"
            + list(cranes)
            + ",'start':"
            + start
            + ",'end':"
            + end
            + ",'note':'"
            + TAG
            + "'}}");
  }

  public static String move(String call, String berth, long start, long end) {
    return amend(
        call,
        "'berth':'" + berth + "','start':" + start + ",'end':" + end + ",'note':'" + TAG + "'");
  }

  public static String assignCranes(String call, String... cranes) {
    return amend(call, "'cranes':" + list(cranes) + ",'note':'" + TAG + "'");
  }

  /** Gives the call a note of about that many bytes, up to 4,000. */
  public static String annotate(String call, int bytes) {
    return amend(call, "'note':'" + TAG + ".".repeat(bytes) + "'");
  }

  /** Makes a note that hardly compresses, so that it is slow to copy. Each seed gives another. */
  public static String annotateWithNoise(String call, int bytes, long seed) {
    byte[] noise = new byte[bytes * 3 / 4];
    new SplittableRandom(seed).nextBytes(noise);
    return amend(call, "'note':'" + TAG + Base64.getEncoder().encodeToString(noise) + "'");
  }

  public static String cancel(String call) {
    return json("{'op':'cancel','id':'" + call + "'}");
  }

  public static String addBerth(String berth) {
    return json("{'op':'equip','addBerths':['" + berth + "']}");
  }

  public static String removeBerth(String berth) {
    return json("{'op':'equip','removeBerths':['" + berth + "']}");
  }

  public static String addCrane(String crane) {
    return json("{'op':'equip','addCranes':['" + crane + "']}");
  }

  public static String removeCrane(String crane) {
    return json("{'op':'equip','removeCranes':['" + crane + "']}");
  }

  /** Guards an amendment or a cancellation. */
  public static String ifVersion(long version, String op) {
    return json("{'ifVersion':" + version + ",") + op.substring(1);
  }

  /**
   * Encodes an edit's operations. If none has a note to carry the tag, a berth is added and removed
   * to carry it.
   */
  static byte[] tagged(Tag tag, List<String> ops) {
    var all = new ArrayList<>(ops);
    if (all.stream().noneMatch(op -> op.contains(TAG))) {
      all.addAll(List.of(addBerth(TAG), removeBerth(TAG)));
    }
    return ("[" + String.join(",", all).replace(TAG, tag.toString()) + "]").getBytes(UTF_8);
  }

  private static String amend(String call, String fields) {
    return json("{'op':'amend','id':'" + call + "','set':{" + fields + "}}");
  }

  private static String list(String... names) {
    return names.length == 0 ? "[]" : "['" + String.join("','", names) + "']";
  }

  private static String json(String singleQuoted) {
    return singleQuoted.replace('\'', '"');
  }
}
