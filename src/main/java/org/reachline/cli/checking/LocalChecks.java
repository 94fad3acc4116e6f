package org.reachline.cli.checking;

import com.google.common.base.Suppliers;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.reachline.check.Job;
import org.reachline.check.local.LocalChecker;
import org.reachline.language.ModelReader;
import org.reachline.language.Sources;
import org.reachline.task.CheckOptions;

/** Checks on this machine. */
record LocalChecks(LocalChecker checker, CheckOptions options) implements Checks {
    @Override
    public Ticket start(Path model) {
        Supplier<Sources> sources = Suppliers.memoize(() -> Sources.collect(model));
        Job job = checker.check(model.toString(), () -> ModelReader.parse(sources.get()), options);
        return new Ticket(job.result(), job::progress, () -> ModelReader.read(sources.get()));
    }

    @Override
    public void close() {
        checker.close();
    }
}
