package org.reachline.cli.checking;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.reachline.check.Result;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Progress;

/**
 * One model on its way to a result. Thread-safe.
 *
 * @param result completes on a thread that may be used to report it. Further results wait meanwhile, so they cannot pile up.
 * @param model gives the model as it was checked, which takes a while
 */
public record Ticket(CompletableFuture<Result> result, Supplier<Progress> progress, Supplier<ParsedModel> model) {
    public Ticket map(UnaryOperator<Result> change) {
        return new Ticket(result.thenApply(change), progress, model);
    }
}
