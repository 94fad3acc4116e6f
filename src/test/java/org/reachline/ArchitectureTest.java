package org.reachline;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchitectureTest {
    /** Each package may use only those before it. */
    private static final List<String> LAYERS = List.of(
            "platform",
            "model",
            "semantics",
            "property",
            "decide",
            "walk",
            "states",
            "explore",
            "compose",
            "proof",
            "check",
            "catalog",
            "cluster",
            "tools",
            "cli");

    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("org.reachline");

    /** Maven builds that module only after all these tests, but the launcher cannot start without it. */
    @Test
    void theBenchModuleCompilesAgainstTheProduct(@TempDir Path classes) throws IOException {
        List<String> options =
                List.of("-proc:none", "-d", classes.toString(), "-cp", System.getProperty("java.class.path"));
        StringWriter errors = new StringWriter();
        try (Stream<Path> files = Files.walk(Path.of("bench/src/main/java"))) {
            String[] arguments = Stream.concat(
                            options.stream(), files.map(Path::toString).filter(name -> name.endsWith(".java")))
                    .toArray(String[]::new);
            PrintWriter out = new PrintWriter(errors);
            assertThat(ToolProvider.findFirst("javac").orElseThrow().run(out, out, arguments))
                    .as("%s", errors)
                    .isZero();
        }
    }

    @Test
    void everyPackageHasItsPlaceInTheLayers() {
        assertThat(PRODUCT.stream().map(type -> type.getPackageName().split("\\.", -1)[2]))
                .isSubsetOf(LAYERS);
    }

    @Test
    void noLayerUsesALaterOne() {
        for (int layer = 1; layer < LAYERS.size(); layer++) {
            noClasses()
                    .that(resideInAnyPackage(patterns(LAYERS.subList(0, layer))))
                    .should()
                    .dependOnClassesThat(resideInAnyPackage(patterns(List.of(LAYERS.get(layer)))))
                    .check(PRODUCT);
        }
    }

    /** An import that only a comment uses, or nothing, leaves no trace in the classes. */
    @Test
    void noLayerImportsALaterOne() throws IOException {
        for (int layer = 1; layer < LAYERS.size(); layer++) {
            Pattern later = Pattern.compile("(?m)^import (static )?org\\.reachline\\.(%s)\\."
                    .formatted(String.join("|", LAYERS.subList(layer, LAYERS.size()))));
            try (Stream<Path> files = Files.walk(Path.of("src/main/java/org/reachline", LAYERS.get(layer - 1)))) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    assertThat(later.matcher(Files.readString(file)).find())
                            .as("%s imports a later layer", file)
                            .isFalse();
                }
            }
        }
    }

    @Test
    void packagesFormNoCycleAtAnyDepth() {
        slices().matching("org.reachline.(**)").should().beFreeOfCycles().check(PRODUCT);
    }

    /** The event loop's thread starts with its node, and a command shares an export. */
    @Test
    void aNodeStartsAllItsThreadsPatiently() {
        Pattern impatient = Pattern.compile("java\\.lang\\.Thread[\\w$]*\\.start.*"
                + "|java\\.util\\.concurrent\\.(Executors\\.new|ForkJoinPool\\.|\\w*PoolExecutor\\.<init>).*"
                + "|.*CompletableFuture\\.(\\w+Async|delayedExecutor)\\((?!.*Executor).*");
        assertThat(PRODUCT.stream()
                        .filter(resideInAnyPackage(patterns(List.of("platform.concurrent", "tools", "cli")))
                                .negate())
                        .filter(type -> type.getAccessesFromSelf().stream()
                                .anyMatch(access -> impatient
                                        .matcher(access.getTarget().getFullName())
                                        .matches()))
                        .map(JavaClass::getSimpleName))
                .containsOnly("EventLoop", "SharedStretches");
    }

    @Test
    void everyPackageSaysItsJob() {
        assertThat(PRODUCT.stream().map(JavaClass::getPackageName).distinct())
                .allMatch(name -> Files.exists(Path.of("src/main/java", name.replace('.', '/'), "package-info.java")));
    }

    @Test
    void commandsThatWaitForNodesDoNotCountTheirOwnSuspension() {
        noClasses()
                .that()
                .haveNameMatching(
                        ".*\\.(Launch|LocalCluster|GraphLoader|MemberCall|RecoveryCommand|OperatorCalls|CatalogAdmin)")
                .should()
                .callMethod(Stopwatch.class, "createStarted")
                .check(PRODUCT);
    }

    @Test
    void noTwoFilesOfTheProductOrItsTestsShareAName() throws IOException {
        try (Stream<Path> files = Files.walk(Path.of("src"))) {
            assertThat(files.map(file -> file.getFileName().toString())
                            .filter(name -> name.endsWith(".java") && !name.equals("package-info.java")))
                    .doesNotHaveDuplicates();
        }
    }

    private static String[] patterns(List<String> layers) {
        return layers.stream().map(layer -> "org.reachline." + layer + "..").toArray(String[]::new);
    }
}
