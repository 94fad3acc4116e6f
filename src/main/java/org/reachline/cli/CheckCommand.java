package org.reachline.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.reachline.cli.checking.Checks;
import org.reachline.cli.checking.Revisions;
import org.reachline.cli.checking.Variant;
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
        checkArgument(
                !revisions.isConfined() || !reporting.newOnly(),
                "--new-only vouches for every requirement, so it refuses --only");
        Sources old = revisions.old(models);
        checkArgument(old != null || !reporting.newOnly(), "--new-only needs --against");
        try (Checks checks = venue.open(options, old)) {
            List<Variant> variants = revisions.variants(models, old, checks::collect);
            if (revisions.sweeps()) {
                reporting.asSweep(variants);
            }
            reporting.linkTo(checks::page);
            return reporting.report(
                    spec.commandLine(),
                    variants,
                    variant -> checks.start(variant.model().toString(), variant::read)
                            .map(variant::label));
        }
    }
}
