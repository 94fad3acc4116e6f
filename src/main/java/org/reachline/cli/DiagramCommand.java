package org.reachline.cli;

import picocli.CommandLine.Command;
import java.nio.file.Path;
import org.reachline.model.language.Sources;
import org.reachline.cli.output.SingleOutput;
import org.reachline.cli.output.OutputKind;
import org.reachline.cli.checking.InputFiles;
import org.reachline.check.export.DiagramDot;
import org.reachline.cli.option.ConstantValues;
import picocli.CommandLine.Parameters;
import org.reachline.cli.exit.ExitCode;
import org.jspecify.annotations.Nullable;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import org.reachline.model.language.ModelReader;
import java.io.IOException;
import picocli.CommandLine.Option;
import org.reachline.model.Diagram;
import static com.google.common.base.Preconditions.checkArgument;

@Command(name = "diagram", description = "Draw a configuration's wiring or a module's net, as a file for Graphviz.")
final class DiagramCommand implements Callable<Integer> {
    @Parameters(paramLabel = "MODEL", description = "A .tnces or .pnml file.")
    private Path modelFile;

    @Option(names = {"-o", "--output"}, paramLabel = "FILE.dot", description = "Where to write. Default: standard output.")
    private Path output = Path.of("-");

    @Option(names = "--configuration", paramLabel = "NAME", description = "Draw this configuration. Default: the initial one.")
    private @Nullable String configuration;

    @Option(names = "--module", paramLabel = "NAME", description = "Draw this module's net, or its wiring if it is composite.")
    private @Nullable String module;

    @Mixin
    private ConstantValues constants;

    @Override
    public Integer call() throws IOException {
        checkArgument(module == null || configuration == null, "give --module or --configuration, but not both");
        Diagram diagram = ModelReader.diagram(constants.addTo(Sources.collect(modelFile)), module, configuration);
        SingleOutput.write("-o", output, OutputKind.DIAGRAM, InputFiles.NONE.and(modelFile), DiagramDot.of(diagram));
        return ExitCode.CLEAN;
    }
}
