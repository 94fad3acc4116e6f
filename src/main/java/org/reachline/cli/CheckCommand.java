package org.reachline.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.reachline.cli.checking.Checks;
import org.reachline.cli.checking.Venue;
import org.reachline.cli.option.CheckFlags;
import org.reachline.cli.output.Reporting;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "check", description = "Check models and wait for their results, on this machine or on a cluster.")
final class CheckCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(arity = "1..*", paramLabel = "MODEL", description = "A .tnces or .pnml file, plain or gzipped.")
    private List<Path> models;

    @Mixin
    private Venue venue;

    @Mixin
    private CheckFlags flags;

    @Mixin
    private Reporting reporting;

    @Override
    public Integer call() throws IOException {
        try (Checks checks = venue.open(flags.options())) {
            return reporting.report(
                    spec.commandLine(), () -> models.stream().map(checks::start).toList());
        }
    }
}
