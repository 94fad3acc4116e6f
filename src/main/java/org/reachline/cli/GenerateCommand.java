package org.reachline.cli;

import com.google.errorprone.annotations.FormatMethod;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.reachline.cli.option.CountConverter;
import org.reachline.generate.Generator;
import org.reachline.generate.LineBrief;
import org.reachline.generate.NightManifest;
import org.reachline.generate.plant.LineClass;
import org.reachline.generate.plant.Pace;
import org.reachline.generate.plant.RouteShape;
import org.reachline.generate.text.ModelFiles;
import org.reachline.report.Printable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Writes synthetic models. The file to check goes to standard output, and what it holds to standard error. */
@Command(name = "generate", description = "Write seeded synthetic models and whole nights of revisions.")
final class GenerateCommand {
    @Spec
    private CommandSpec spec;

    /** Where the files go. */
    static final class Output {
        @Option(
                names = {"-o", "--output"},
                required = true,
                paramLabel = "DIR",
                description = "An empty or new folder.")
        private Path folder;
    }

    /** What the random choices start from. */
    static final class Seed {
        @Option(
                names = "--seed",
                paramLabel = "N",
                defaultValue = "1",
                description = "The same seed gives the same files. Default: 1.")
        private long value;
    }

    /** The kind of line that is wanted. */
    static final class Shape {
        @Option(
                names = "--class",
                paramLabel = "CLASS",
                defaultValue = "loose",
                description = "loose (the default), shared or slow.")
        private LineClass lineClass;

        @Option(
                names = "--pace",
                paramLabel = "PACE",
                description = "untimed, short, long or windows. Default: one that fits the class.")
        private @Nullable Pace pace;

        @Option(
                names = "--layout",
                paramLabel = "LAYOUT",
                description = "chain, robot, ring or reentrant. Default: one that fits the class.")
        private @Nullable RouteShape layout;

        @Option(
                names = "--modes",
                paramLabel = "N",
                defaultValue = "1",
                description = "Configurations in a cycle of switches that keep their parts, 1 to 5. Default: 1.")
        private int modes;

        LineBrief brief(long seed) {
            int turn = Long.hashCode(seed);
            return new LineBrief(
                    "Line",
                    pace == null ? lineClass.pace(turn) : pace,
                    layout == null ? lineClass.layout(turn) : layout,
                    modes);
        }
    }

    @Command(name = "model", description = "Write one production line of about the given size.")
    void model(
            @Option(
                            names = "--states",
                            paramLabel = "N",
                            required = true,
                            converter = CountConverter.class,
                            description = "How many states, such as 1e8.")
                    long states,
            @Mixin Shape shape,
            @Mixin Seed seed,
            @Mixin Output output)
            throws IOException {
        for (NightManifest.Entry entry : Generator.line(shape.brief(seed.value), states, seed.value, output.folder)) {
            note("%s: about %.2g states", entry.name(), (double) entry.states());
        }
        print(output.folder.resolve(ModelFiles.MAIN));
    }

    @Command(name = "night", description = "Write yesterday's model, a night of revisions and their manifest.")
    void night(
            @Option(
                            names = "--largest",
                            paramLabel = "N",
                            defaultValue = "1e8",
                            converter = CountConverter.class,
                            description =
                                    "Estimated states of the largest configuration. Default: 1e8; a full night has 2e9.")
                    long largest,
            @Option(names = "--revisions", paramLabel = "N", defaultValue = "300", description = "Default: 300.")
                    int revisions,
            @Mixin Seed seed,
            @Mixin Output output)
            throws IOException {
        NightManifest manifest = Generator.night(largest, revisions, seed.value, output.folder);
        NightManifest.Totals totals = manifest.totals();
        note(
                "%d revisions of %d configurations and a standby one: about %.2g states, %.0f%% of them in configurations that changed",
                revisions,
                manifest.configurations().size(),
                (double) totals.states(),
                100.0 * totals.changedStates() / totals.states());
        manifest.revisions()
                .forEach(revision ->
                        print(output.folder.resolve(revision.folder()).resolve(ModelFiles.MAIN)));
    }

    @Command(name = "deep", description = "Write a model whose state graph is deep and narrow.")
    void deep(
            @Option(
                            names = "--levels",
                            paramLabel = "N",
                            defaultValue = "50000",
                            converter = CountConverter.class,
                            description = "How deep. Default: 50000.")
                    long levels,
            @Mixin Output output)
            throws IOException {
        Generator.deep(levels, output.folder);
        print(output.folder.resolve(ModelFiles.MAIN));
    }

    private void print(Path model) {
        spec.commandLine().getOut().println(Printable.line(model.toString()));
    }

    @FormatMethod
    private void note(String format, Object... values) {
        spec.commandLine().getErr().println(Printable.lines(String.format(Locale.ROOT, format, values)));
    }
}
