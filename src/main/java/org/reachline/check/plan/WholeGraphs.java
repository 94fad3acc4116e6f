package org.reachline.check.plan;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.graph.Traverser;
import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.reachline.check.CoveringTask;
import org.reachline.explore.GraphShelf;
import org.reachline.model.Model;
import org.reachline.model.Switch;
import org.reachline.model.canonical.CanonicalNumbering;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.ordering.Orders;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Task;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.Fingerprints;
import org.reachline.semantics.step.Nets;
import org.reachline.states.part.GraphManifest;
import org.reachline.states.part.PartStore;
import org.reachline.states.symbolic.ClockSetKind;
import org.reachline.states.symbolic.loop.ScanCycle;

/**
 * Publishes and finds the manifests of whole graphs. That of a task serves every task with the same {@link TaskDynamics}. That of a model
 * joins those of its tasks. Thread-safe, and may block.
 */
public final class WholeGraphs implements GraphShelf {
    private static final byte[] OF_TASK = "task ".getBytes(US_ASCII);
    private static final byte[] OF_MODEL = "model ".getBytes(US_ASCII);

    private final PartStore store;

    public WholeGraphs(PartStore store) {
        this.store = store;
    }

    @Override
    public PartStore parts() {
        return store;
    }

    @Override
    public Optional<GraphManifest> graphFor(Task task, CheckOptions options) {
        return Planner.mayShareResults(options) ? ofAnyKind(task).or(() -> fromCore(task)) : Optional.empty();
    }

    private Optional<GraphManifest> fromCore(Task task) {
        FringedTask fringed = new FringedTask(task);
        return fringed.core().flatMap(this::of).flatMap(graph -> fringed.graph(graph, store));
    }

    /** Returns a task's graph of diagrams, in its own indexes. */
    public Optional<GraphManifest> of(Task task) {
        return of(OF_TASK, dynamicsOf(task));
    }

    private Optional<GraphManifest> ofAnyKind(Task task) {
        TaskDynamics dynamics = dynamicsOf(task);
        Nets nets = new Nets(task);
        if (ClockSetKind.suiting(nets) == ClockSetKind.ZONES) {
            return of(zonesOf(nets), dynamics).or(() -> of(OF_TASK, dynamics));
        }
        // A search of diagrams may have turned to zones, or the user has chosen those.
        return of(OF_TASK, dynamics).or(() -> of(zonesOf(nets), dynamics));
    }

    /** Zones are spelled in terms of their scan cycle's period. */
    private static byte[] zonesOf(Nets nets) {
        return ("zones " + ScanCycle.of(nets).period() + " ").getBytes(US_ASCII);
    }

    private Optional<GraphManifest> of(byte[] kind, TaskDynamics dynamics) {
        return store.manifest(Bytes.concat(kind, dynamics.bytes()))
                .map(manifest -> restore(manifest, dynamics.numbering(), own -> own));
    }

    /** Whether a task's graph is there with all its parts. */
    boolean holds(Task task) {
        return ofAnyKind(task).filter(store::holds).isPresent();
    }

    /** Publishes a model's graph, if each of the tasks that cover it has one. Returns false if the store refuses it. */
    public boolean join(Model model, List<CoveringTask> cover) {
        List<GraphManifest.Section> sections = new ArrayList<>();
        int owners = 0;
        for (CoveringTask task : cover) {
            Optional<GraphManifest> own =
                    of(CanonicalTask.decode(task.canonical().bytes()));
            if (own.isEmpty()) {
                return true;
            }
            owners += own.orElseThrow().owners();
            sections.addAll(restore(own.orElseThrow(), task.canonical().numbering(), task.configurations()::get)
                    .sections());
        }
        sections.sort(Comparator.comparingInt(GraphManifest.Section::configuration));
        GraphManifest whole = new GraphManifest(sections, owners);
        if (cover.size() > 1 || hasExit(cover.getFirst())) {
            keepForOneTask(model, whole);
        }
        return store.putManifest(subjectOf(model), whole);
    }

    private static boolean hasExit(CoveringTask task) {
        return CanonicalTask.decode(task.canonical().bytes()).model().switches().stream()
                .anyMatch(change -> change.target() == Switch.OUTSIDE);
    }

    /** A question about the whole graph is put to one task, for all configurations that switches lead to. */
    private void keepForOneTask(Model model, GraphManifest whole) {
        ListMultimap<Integer, Integer> targets =
                Multimaps.transformValues(Multimaps.index(model.switches(), Switch::source), Switch::target);
        List<Integer> connected =
                ImmutableList.copyOf(Traverser.<Integer>forGraph(targets::get).breadthFirst(model.initial()));
        keep(
                CanonicalTask.of(Task.of(model.restrictedTo(connected))),
                whole.renumbered(
                        connected::indexOf,
                        own -> IntStream.range(
                                        0,
                                        model.configurations().get(own).places().size())
                                .toArray()));
    }

    /** Returns bytes that are equal only for models with the same states under the same indexes. */
    public static byte[] subjectOf(Model model) {
        TaskDynamics dynamics = dynamicsOf(Task.of(model));
        return Bytes.concat(
                OF_MODEL,
                Fingerprints.of(Bytes.concat(dynamics.bytes(), Cbor.write(dynamics.numbering())))
                        .asBytes());
    }

    /** Publishes the graph of a task, whose parts are durable. */
    void keep(Task task, GraphManifest manifest) {
        TaskDynamics dynamics = dynamicsOf(task);
        store.putManifest(
                Bytes.concat(manifest.ofZones() ? zonesOf(new Nets(task)) : OF_TASK, dynamics.bytes()),
                canonical(manifest, dynamics.numbering()));
    }

    private void keep(CanonicalTask task, GraphManifest original) {
        keep(CanonicalTask.decode(task.bytes()), canonical(original, task.numbering()));
    }

    /** Takes a manifest from original indexes to the canonical ones. */
    private static GraphManifest canonical(GraphManifest manifest, CanonicalNumbering numbering) {
        int[] configurations = Orders.positions(numbering.configurations());
        return manifest.renumbered(
                own -> configurations[own], own -> Orders.positions(numbering.places()[configurations[own]]));
    }

    /** Takes a manifest from canonical indexes to the original ones, and then renumbers its configurations once more. */
    private static GraphManifest restore(GraphManifest manifest, CanonicalNumbering numbering, IntUnaryOperator then) {
        return manifest.renumbered(
                canonical -> then.applyAsInt(numbering.configurations()[canonical]),
                canonical -> numbering.places()[canonical]);
    }

    /** What a task seeks has no say in its states, nor has what lies beyond its exits. */
    private static TaskDynamics dynamicsOf(Task task) {
        Model model = task.model();
        List<Switch> switches =
                Lists.transform(model.switches(), change -> change.between(change.source(), change.target()));
        return TaskDynamics.of(
                new Task(new Model(model.configurations(), switches, model.rules(), model.initial()), task.entries()));
    }
}
