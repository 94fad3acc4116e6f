package org.reachline.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.reachline.check.export.DiagramDot;
import org.reachline.cli.checking.InputFiles;
import org.reachline.cli.exit.ExitCode;
import org.reachline.cli.option.BlockFlags;
import org.reachline.cli.option.ConstantValues;
import org.reachline.cli.output.OutputKind;
import org.reachline.cli.output.SingleOutput;
import org.reachline.model.Diagram;
import org.reachline.model.language.ModelReader;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "diagram", description = "Draw a configuration's wiring or a module's net, as a file for Graphviz.")
final class DiagramCommand implements Callable<Integer> {
    private static final Set<String> PICTURES = Set.of("svg", "png", "pdf", "jpg", "jpeg");

    @Parameters(paramLabel = "MODEL", description = "A .tnces, .pnml or IEC 61499 file.")
    private Path modelFile;

    @Option(
            names = {"-o", "--output"},
            paramLabel = "FILE.dot",
            description = "Where to write. Default: standard output.")
    private Path output = Path.of("-");

    @Option(
            names = "--configuration",
            paramLabel = "NAME",
            description = "Draw this configuration. Default: the initial one.")
    private @Nullable String configuration;

    @Option(
            names = "--module",
            paramLabel = "NAME",
            description = "Draw this module's net, or its wiring if it is composite.")
    private @Nullable String module;

    @Mixin
    private ConstantValues constants;

    @Mixin
    private BlockFlags blocks;

    @Override
    public Integer call() throws IOException {
        checkArgument(module == null || configuration == null, "give --module or --configuration, but not both");
        String extension = MoreFiles.getFileExtension(output).toLowerCase(Locale.ROOT);
        checkArgument(
                !PICTURES.contains(extension),
                "diagram writes a file for Graphviz, not a picture; leave out -o, and add '| dot -T%s -o %s'",
                extension,
                output);
        Diagram diagram = ModelReader.diagram(constants.addTo(blocks.collect(modelFile)), module, configuration);
        SingleOutput.write("-o", output, OutputKind.DIAGRAM, InputFiles.NONE.and(modelFile), DiagramDot.of(diagram));
        return ExitCode.CLEAN;
    }
}
