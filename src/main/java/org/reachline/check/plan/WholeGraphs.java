package org.reachline.check.plan;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import org.reachline.check.CoveringTask;
import org.reachline.model.Model;
import org.reachline.model.canonical.CanonicalNumbering;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.ordering.Orders;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.Fingerprints;
import org.reachline.states.part.GraphManifest;
import org.reachline.states.part.PartName;
import org.reachline.states.part.PartStore;

/**
 * Publishes and finds the manifests of whole graphs. That of a task serves every task with the same {@link TaskDynamics}. That of a model
 * joins those of its tasks. Thread-safe, and may block.
 */
public final class WholeGraphs {
    private static final byte[] OF_TASK = "task ".getBytes(US_ASCII);
    private static final byte[] OF_MODEL = "model ".getBytes(US_ASCII);

    private final PartStore store;

    public WholeGraphs(PartStore store) {
        this.store = store;
    }

    /** Publishes the durable parts of a counted task, if they hold all its states. */
    void keep(Task task, Outcome outcome, List<PartName> parts) {
        GraphManifest manifest = GraphManifest.of(task.model(), parts);
        BigInteger states = outcome.shares().stream().map(Share::states).reduce(BigInteger.ZERO, BigInteger::add);
        if (states.equals(BigInteger.valueOf(manifest.states()))) {
            put(task, manifest);
        }
    }

    /** Returns a task's graph, in its own indexes. */
    public Optional<GraphManifest> of(Task task) {
        TaskDynamics dynamics = dynamicsOf(task);
        return store.manifest(Bytes.concat(OF_TASK, dynamics.bytes()))
                .map(manifest -> restore(manifest, dynamics.numbering(), own -> own));
    }

    /** Publishes a model's graph, if each of the tasks that cover it has one. */
    public void join(Model model, List<CoveringTask> cover) {
        List<GraphManifest.Section> sections = new ArrayList<>();
        for (CoveringTask task : cover) {
            Optional<GraphManifest> own =
                    of(CanonicalTask.decode(task.canonical().bytes()));
            if (own.isEmpty()) {
                return;
            }
            sections.addAll(restore(own.orElseThrow(), task.canonical().numbering(), task.configurations()::get)
                    .sections());
        }
        sections.sort(Comparator.comparingInt(GraphManifest.Section::configuration));
        store.putManifest(subjectOf(model), new GraphManifest(sections));
    }

    /** Returns a model's graph, in its own indexes. */
    public Optional<GraphManifest> of(Model model) {
        return store.manifest(subjectOf(model));
    }

    /** Returns bytes that are equal only for models with the same states under the same indexes. */
    public static byte[] subjectOf(Model model) {
        TaskDynamics dynamics = dynamicsOf(Task.of(model));
        return Bytes.concat(
                OF_MODEL,
                Fingerprints.of(Bytes.concat(dynamics.bytes(), Cbor.write(dynamics.numbering())))
                        .asBytes());
    }

    private void put(Task task, GraphManifest manifest) {
        TaskDynamics dynamics = dynamicsOf(task);
        int[] configurations = Orders.positions(dynamics.numbering().configurations());
        store.putManifest(
                Bytes.concat(OF_TASK, dynamics.bytes()),
                manifest.renumbered(
                        own -> configurations[own],
                        own -> Orders.positions(dynamics.numbering().places()[configurations[own]])));
    }

    /** Takes a manifest from canonical indexes to the original ones, and then renumbers its configurations once more. */
    private static GraphManifest restore(GraphManifest manifest, CanonicalNumbering numbering, IntUnaryOperator then) {
        return manifest.renumbered(
                canonical -> then.applyAsInt(numbering.configurations()[canonical]),
                canonical -> numbering.places()[canonical]);
    }

    /** What a task seeks has no say in its states. */
    private static TaskDynamics dynamicsOf(Task task) {
        return TaskDynamics.of(new Task(task.model(), task.entries()));
    }
}
