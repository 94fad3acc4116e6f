package org.reachline.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.reachline.cli.checking.Checks;
import org.reachline.cli.checking.Revisions;
import org.reachline.cli.checking.Venue;
import org.reachline.cli.option.CheckFlags;
import org.reachline.cli.output.Reporting;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
        name = "check",
        description = "Check models and wait for their results, on this machine or on a cluster.",
        footer = HelpNotes.CHECK)
final class CheckCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private Revisions revisions;

    @Mixin
    private Venue venue;

    @Mixin
    private CheckFlags flags;

    @Mixin
    private Reporting reporting;

    @Override
    public Integer call() throws IOException {
        reporting.begin(revisions.inputs().and(venue.connection()));
        CheckOptions options = flags.options();
        List<Path> models = revisions.files(spec.commandLine().getErr());
        Sources old = revisions.old();
        checkArgument(old != null || !reporting.newOnly(), "--new-only needs --against");
        try (Checks checks = venue.open(options, old)) {
            return reporting.report(
                    spec.commandLine(),
                    models,
                    model -> checks.start(model.toString(), () -> revisions.complete(checks.collect(model))));
        }
    }
}
