package tessera;

import static com.tngtech.archunit.base.DescribedPredicate.alwaysTrue;
import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.assignableTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noMethods;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnitAccess;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.group.replica.ReplicaManager;
import tessera.group.store.SetAsideCopies;
import tessera.group.store.SetAsideCursor;

/** Enforces the rules that a simulator seed needs in order to replay exactly. */
class ArchitectureTest {
  private static final JavaClasses CORE =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("tessera");

  /** It builds present types for the packages that call it, so it has no place among the layers. */
  private static final String MIGRATION = "tessera.migration";

  /** Finds a test of a format against a number below 12, or a name with such a number. */
  private static final Pattern OLD_FORMAT =
      Pattern.compile("(?i)format(\\(\\))?( ?[<>=!]=? ?|_?)([6-9]|1[01])(?!\\d)");

  /** A view of the unreleased format 8 must keep its mark until a board refuses it. */
  private static final Pattern EXCUSED =
      Pattern.compile("^\\s*(/?\\*|//).*|//.*|\".*\"|isOfFormat8|BEGINS_ERA_IN_FORMAT_8");

  private static final ArchRule NO_CLOCKS =
      noCallsTo(
          "java.lang.System.(nanoTime|currentTimeMillis)|java.time.*.(now|system.*)|java.util.(Date|Calendar)..*");

  private static final ArchRule NO_UNSEEDED_RANDOMNESS =
      noCallsTo(
          "java.lang.(Strict)?Math.random|java.lang.System.identityHashCode|java.util.UUID.randomUUID"
              + "|java.util.(Splittable)?Random.<init>|java.security.SecureRandom..*"
              + "|java.util.random.RandomGenerator.(of|getDefault)");

  private static final ArchRule NO_THREADS =
      noClasses()
          .should()
          .dependOnClassesThat(
              resideInAnyPackage("java.util.concurrent..")
                  .and(describe("are not TimeUnit", type -> !type.isEquivalentTo(TimeUnit.class)))
                  .or(belongToAnyOf(Thread.class, ThreadLocal.class, java.util.Timer.class)));

  private static final ArchRule NO_IO =
      noClasses()
          .should()
          .dependOnClassesThat(
              resideInAnyPackage(
                      "java.net..", "java.nio.channels..", "java.nio.file..", "io.netty..")
                  .or(assignableTo(java.io.PrintStream.class))
                  .or(
                      describe(
                          "are files",
                          (JavaClass type) -> type.getName().matches("java.io..*File.*"))));

  private static ArchRule noCallsTo(String pattern) {
    return noClasses()
        .should()
        .accessTargetWhere(
            describe(
                pattern,
                access ->
                    access instanceof JavaCodeUnitAccess<?>
                        && (access.getTargetOwner().getName() + "." + access.getName())
                            .matches(pattern)));
  }

  @Test
  void theCoreReadsNoClock() {
    NO_CLOCKS.check(CORE);
  }

  @Test
  void theCoreTakesItsRandomnessAsAnArgument() {
    NO_UNSEEDED_RANDOMNESS.check(CORE);
  }

  @Test
  void theCoreHasNoThreadsAndNoLocks() {
    NO_THREADS.check(CORE);
    noMethods().should().haveModifier(JavaModifier.SYNCHRONIZED).check(CORE);
    noCallsTo("java.util..*.parallel.*").check(CORE);
  }

  @Test
  void theCoreDoesNoIo() {
    NO_IO.check(CORE);
  }

  @Test
  void theCoreHasNoStaticVariables() {
    fields().that().areStatic().should().beFinal().check(CORE);
  }

  @Test
  void packagesHaveNoCycles() {
    slices()
        .matching("tessera.(**)")
        .should()
        .beFreeOfCycles()
        .ignoreDependency(resideInAnyPackage(MIGRATION), alwaysTrue())
        .check(CORE);
  }

  /** Above all, the group layer knows nothing of boards, applications or clients. */
  @ParameterizedTest
  @CsvSource({
    "app,       app",
    "base,      base",
    "runtime,   base",
    "link,      base runtime",
    "liveness,  base runtime link",
    "log,       base runtime",
    "group,     base runtime link liveness log",
    "api,       base app",
    "guard,     base app",
    "archive,   base runtime log",
    "board,     base runtime liveness log archive group app guard api",
    "directory, base group app api",
    "presence,  base runtime link api",
    "routing,   base runtime link liveness group api board",
    "admission, base runtime api routing",
    "discovery, base runtime link liveness log group app api board directory routing",
    "kept,      base runtime log group app api archive board directory routing discovery control",
    "fence,     base runtime link log group api board directory discovery",
    "control,   base runtime liveness group guard app api board directory routing discovery fence",
    "catalog,   base runtime liveness log archive group guard app api board directory routing discovery control",
    "backup,    base runtime log group guard app api board directory routing discovery control",
  })
  void aLayerUsesOnlyWhatIsListedForIt(String layer, String allowed) {
    String[] packages =
        Arrays.stream((layer + " migration " + allowed).split(" "))
            .map(name -> "tessera." + name + "..")
            .toArray(String[]::new);
    noClasses()
        .that()
        .resideInAPackage("tessera." + layer + "..")
        .should()
        .dependOnClassesThat(
            resideInAnyPackage("tessera..")
                .and(describe("are not in " + allowed, resideInAnyPackage(packages).negate())))
        .check(CORE);
  }

  /** This reads the sources, since the compiler leaves no trace of a constant. */
  @ParameterizedTest
  @ValueSource(strings = {"src/main/java", "../groups/protocol/src/main/java"})
  void onlyTheMigrationPackagesTellFormatsBelow12Apart(String sources) throws IOException {
    try (Stream<Path> files = Files.walk(Path.of(sources))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (!file.getParent().endsWith("migration")) {
          assertThat(Files.readAllLines(file))
              .as("%s", file)
              .noneMatch(ArchitectureTest::namesAnOldFormat);
        }
      }
    }
  }

  @Test
  void theRuleOnFormatsCatchesAnOffender() {
    assertThat(List.of("if (format >= 11) {", "x.format() == 6", "isFormat6()", "OF_FORMAT_7"))
        .allMatch(ArchitectureTest::namesAnOldFormat);
    assertThat(List.of("format >= Formats.ERA_IDS", "a(); // Format7 lacks it."))
        .noneMatch(ArchitectureTest::namesAnOldFormat);
  }

  private static boolean namesAnOldFormat(String line) {
    return OLD_FORMAT.matcher(EXCUSED.matcher(line).replaceAll("")).find();
  }

  @Test
  void eachGroupPackageUsesOnlyThoseBelowIt() {
    assertLayered(
        "tessera.group.", "api message schedule store peer state order membership replica");
  }

  @Test
  void eachBoardPackageUsesOnlyThoseBelowIt() {
    assertLayered("tessera.board.", "machine history multiboard");
  }

  @Test
  void eachControlPackageUsesOnlyThoseBelowIt() {
    assertLayered("tessera.control.", "fleet survey recovery admin");
  }

  @Test
  void theGroupLayerIsUsedOnlyThroughItsApiAndItsEntryPoints() {
    noClasses()
        .that()
        .resideOutsideOfPackage("tessera.group..")
        .should()
        .dependOnClassesThat(
            resideInAnyPackage("tessera.group.*")
                .and(resideInAnyPackage("tessera.group.api").negate())
                .and(
                    belongToAnyOf(ReplicaManager.class, SetAsideCopies.class, SetAsideCursor.class)
                        .negate()))
        .check(CORE);
  }

  private static void assertLayered(String prefix, String bottomUp) {
    String[] packages =
        Arrays.stream(bottomUp.split(" ")).map(prefix::concat).toArray(String[]::new);
    for (int i = 0; i < packages.length - 1; i++) {
      noClasses()
          .that()
          .resideInAPackage(packages[i])
          .should()
          .dependOnClassesThat(
              resideInAnyPackage(Arrays.copyOfRange(packages, i + 1, packages.length)))
          .check(CORE);
    }
  }

  @Test
  void theRulesCatchAnOffender() {
    JavaClasses offender = new ClassFileImporter().importClasses(Offender.class);
    for (ArchRule rule : List.of(NO_CLOCKS, NO_UNSEEDED_RANDOMNESS, NO_THREADS, NO_IO)) {
      assertThat(rule.evaluate(offender).hasViolation()).as(rule.getDescription()).isTrue();
    }
  }

  static final class Offender {
    void offend() {
      LockSupport.parkNanos(System.nanoTime() % new SplittableRandom().nextLong());
      System.out.println();
    }
  }
}
