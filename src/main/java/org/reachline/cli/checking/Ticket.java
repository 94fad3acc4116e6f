package org.reachline.cli.checking;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.reachline.check.Result;
import org.reachline.model.Model;
import org.reachline.model.task.Progress;

/**
 * One model on its way to a result. Thread-safe.
 *
 * @param model gives the model as it was checked, which takes a while
 */
public record Ticket(CompletableFuture<Result> result, Supplier<Progress> progress, Supplier<Model> model) {}
