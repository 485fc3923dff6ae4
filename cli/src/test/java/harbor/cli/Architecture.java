package harbor.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.lang.ArchRule;
import com.tngtech.archunit.lang.CompositeArchRule;
import java.util.List;
import java.util.regex.Pattern;

/** The rules of the code's shape. */
final class Architecture {
  /** Each depends only on those before it. */
  private static final List<String> MODULES =
      List.of("room", "sync", "node", "matrix", "web", "assembly", "lab", "cli");

  /** All that pure code may know of. So files, sockets, executors, clocks and logs are out. */
  private static final Pattern PURE_CLASSES =
      anyOf(
          "(harbor|org.bouncycastle|org.jspecify).*",
          "java.(lang|lang.annotation|math|util|util.function|util.stream|nio|nio.charset).[^.]+",
          "java.util.regex.*",
          "java.security.(MessageDigest|.*Exception)",
          "javax.crypto.(Mac|spec.SecretKeySpec)",
          "java.text.Normalizer.*",
          "java.time.Duration",
          "java.util.zip.(Deflater|Inflater|DataFormatException)",
          "[a-z]+"); // primitives

  /** The ways out that those packages still offer, as class#member. */
  private static final Pattern IMPURE_MEMBERS =
      anyOf(
          "java.lang.System#(?!arraycopy).*",
          "java.lang.(Thread|Runtime|Process).*(?<!Exception)#.*",
          "java.util.(Timer|Date|.*Calendar|TimeZone|Scanner|IdentityHashMap|WeakHashMap).*",
          "java.lang.(Strict)?Math#random\\(.*",
          "java.util.(Splittable)?Random#<init>\\(\\)",
          "java.util.UUID#randomUUID.*",
          "java.util.Collections#shuffle\\(java.util.List\\)",
          "java.util.*#parallel.*",
          ".*#(wait|notify|notifyAll|printStackTrace)\\((long.*)?\\)");

  static final ArchRule DIRECTION = direction();

  static final ArchRule NO_CYCLES = slices().matching("harbor.(**)").should().beFreeOfCycles();

  /** harbor.jar has neither package. */
  static final ArchRule LAB_APART =
      noClasses()
          .that()
          .resideOutsideOfPackages("harbor.lab..", "harbor.cli.lab..")
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage("harbor.lab..", "harbor.cli.lab..");

  static final ArchRule PURITY =
      noClasses()
          .that()
          .resideInAnyPackage("harbor.room..", "harbor.sync..")
          .should()
          .dependOnClassesThat(describe("are not known to be pure", Architecture::isImpure))
          .orShould()
          .accessTargetWhere(describe("it reaches the outside world", Architecture::reachesOut));

  private Architecture() {}

  private static ArchRule direction() {
    CompositeArchRule rule =
        CompositeArchRule.of(classes().should().resideInAnyPackage(packagesOf(MODULES)));
    for (int i = 1; i < MODULES.size(); i++) {
      rule =
          rule.and(
              noClasses()
                  .that()
                  .resideInAnyPackage(packagesOf(MODULES.subList(0, i)))
                  .should()
                  .dependOnClassesThat()
                  .resideInAnyPackage(packagesOf(MODULES.subList(i, i + 1))));
    }
    return rule;
  }

  private static String[] packagesOf(List<String> modules) {
    return modules.stream().map(module -> "harbor." + module + "..").toArray(String[]::new);
  }

  private static boolean isImpure(JavaClass type) {
    return !PURE_CLASSES.matcher(type.getBaseComponentType().getName()).matches();
  }

  private static boolean reachesOut(JavaAccess<?> access) {
    String owner = access.getTargetOwner().getName();
    String member = access.getTarget().getFullName().substring(owner.length() + 1);
    return IMPURE_MEMBERS.matcher(owner + "#" + member).matches();
  }

  private static Pattern anyOf(String... patterns) {
    return Pattern.compile(String.join("|", patterns));
  }
}
