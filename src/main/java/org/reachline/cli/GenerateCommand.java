package org.reachline.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.FormatMethod;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.reachline.check.report.Printable;
import org.reachline.cli.option.CountConverter;
import org.reachline.tools.generate.Generator;
import org.reachline.tools.generate.Milliseconds;
import org.reachline.tools.generate.UntimedNet;
import org.reachline.tools.generate.family.Family;
import org.reachline.tools.generate.family.LineClass;
import org.reachline.tools.generate.night.NightManifest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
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

    /** The unit of the times. */
    static final class Unit {
        enum Choice {
            TENTHS,
            MS
        }

        @Option(
                names = "--unit",
                paramLabel = "UNIT",
                defaultValue = "tenths",
                description = "tenths (the default) or ms. Sizes are those in tenths of a second.")
        private Choice choice;

        void apply(Output output, Seed seed) throws IOException {
            if (choice == Choice.MS) {
                Milliseconds.rewrite(output.folder, seed.value);
            }
        }

        /** Follows an estimate of states. */
        String ofEstimates() {
            return choice == Choice.MS ? " in tenths of a second" : "";
        }
    }

    /** The kind of line that is wanted. */
    static final class Shape {
        @Option(
                names = "--family",
                paramLabel = "FAMILY",
                description = "transfer (the default), fifo, press, bonding, changeover, pallets, agv, rotary, safety, "
                        + "supervisor, plating, plc, bottling or furnace.")
        private @Nullable Family family;

        @Option(
                names = "--class",
                paramLabel = "CLASS",
                description = "loose, shared or slow: the seed picks a family of that class.")
        private @Nullable LineClass lineClass;

        @Option(
                names = "--modes",
                paramLabel = "N",
                defaultValue = "1",
                description = "Configurations in a cycle of switches that keep their parts, 1 to 5. Default: 1.")
        private int modes;

        Family family(long seed) {
            if (lineClass == null) {
                return family == null ? Family.TRANSFER : family;
            }
            checkArgument(family == null, "give --family or --class, not both");
            List<Family> families = Family.of(lineClass);
            return families.get(Math.floorMod(seed - 1, families.size()));
        }
    }

    @Command(
            name = "model",
            description = "Write one production line of about the given size.",
            footer = HelpNotes.GENERATE_MODEL)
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
            @Mixin Unit unit,
            @Mixin Output output)
            throws IOException {
        Family family = shape.family(seed.value);
        Path model = Generator.line(family, states, shape.modes, seed.value, output.folder);
        unit.apply(output, seed);
        note("%s: about %.2g states%s", family.label(), (double) states, unit.ofEstimates());
        print(model);
    }

    @Command(
            name = "night",
            description = "Write yesterday's model, a night of revisions and their manifest.",
            footer = HelpNotes.GENERATE_NIGHT)
    void night(
            @Option(
                            names = "--plant",
                            paramLabel = "PLANT",
                            defaultValue = "lines",
                            description = "lines (the default): 26 lines. modes: one line in 40 modes.")
                    Generator.Plant plant,
            @Option(names = "--no-properties", description = "Write the nets alone.") boolean noProperties,
            @Option(
                            names = "--largest",
                            paramLabel = "N",
                            defaultValue = "1e8",
                            converter = CountConverter.class,
                            description =
                                    "Estimated states of the largest line or mode. Default: 1e8; a full night has 2e9.")
                    long largest,
            @Option(names = "--revisions", paramLabel = "N", defaultValue = "300", description = "Default: 300.")
                    int revisions,
            @Mixin Seed seed,
            @Mixin Unit unit,
            @Mixin Output output)
            throws IOException {
        NightManifest manifest = Generator.night(plant, largest, !noProperties, revisions, seed.value, output.folder);
        unit.apply(output, seed);
        if (plant == Generator.Plant.MODES) {
            note(
                    "%d revisions of one line, whose largest mode has about %.2g states%s",
                    revisions, (double) manifest.largest(), unit.ofEstimates());
        } else {
            note(
                    "%d revisions of %d lines, which have about %.2g states%s",
                    revisions,
                    manifest.lines().size(),
                    manifest.lines().stream()
                            .mapToDouble(NightManifest.Entry::states)
                            .sum(),
                    unit.ofEstimates());
        }
        manifest.revisions()
                .forEach(revision ->
                        print(output.folder.resolve(revision.folder()).resolve(NightManifest.MAIN)));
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
        print(Generator.deep(levels, output.folder));
    }

    @Command(name = "net", description = "Write an untimed net as PNML, which other model checkers read too.")
    void net(
            @Parameters(index = "0", paramLabel = "KIND", description = "kanban, philosophers or line.")
                    UntimedNet kind,
            @Parameters(index = "1", paramLabel = "SIZE", description = "How many cards, philosophers or machines.")
                    int size,
            @Mixin Output output)
            throws IOException {
        print(Generator.net(kind, size, output.folder));
    }

    private void print(Path model) {
        spec.commandLine().getOut().println(Printable.line(model.toString()));
    }

    @FormatMethod
    private void note(String format, Object... values) {
        spec.commandLine().getErr().println(Printable.lines(String.format(Locale.ROOT, format, values)));
    }
}
