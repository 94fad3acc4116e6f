package org.reachline.model.language.iec.net;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.reachline.model.ReactionNames;
import org.reachline.model.language.iec.network.Block;
import org.reachline.model.language.iec.network.Controller;
import org.reachline.model.language.iec.network.Ecc;
import org.reachline.model.language.iec.run.Behaviour;
import org.reachline.model.language.iec.run.Case;
import org.reachline.model.language.iec.st.RuntimeFault;
import org.reachline.model.language.iec.st.StValue;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.Expression;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.PropertyExpression;

/**
 * What every controller is checked for: an invariant against each kind of fault, a warning for each ECC transition and state that
 * is never used, and a property against each ECC that can stop for ever. Not thread-safe.
 */
final class DefaultChecks {
    private final NetMembers net;
    private final Map<RuntimeFault.Kind, Name> faults = new EnumMap<>(RuntimeFault.Kind.class);
    private final SetMultimap<Ecc.EccTransition, Name> takers = LinkedHashMultimap.create();

    /** The transitions that end in each kind of fault. */
    private final SetMultimap<RuntimeFault.Kind, Name> failing = LinkedHashMultimap.create();

    DefaultChecks(NetMembers net) {
        this.net = net;
        for (RuntimeFault.Kind kind : RuntimeFault.Kind.values()) {
            Name place =
                    net.place(net.name(ReactionNames.fault(kind.name().toLowerCase(Locale.ROOT)), net.location), 0);
            faults.put(kind, place);
            net.all.add(new Member.Invariant(
                    new Name(kind.invariant, net.location),
                    new Expression.Not(new Expression.Marked(NetMembers.path(place)))));
        }
    }

    Name placeOf(RuntimeFault.Kind fault) {
        return requireNonNull(faults.get(fault));
    }

    /** Has a transition mark the place of a fault, without an arc that would join it to other parts of the controller. */
    void failOn(RuntimeFault.Kind fault, Name transition) {
        failing.put(fault, transition);
    }

    void note(Case found, Name transition) {
        Optional.ofNullable(found.fault()).ifPresent(fault -> failOn(fault, transition));
        found.taken().forEach(taken -> takers.put(taken, transition));
    }

    /** Has a warning name each block that FORTE would never start, and each timer that it may not stop. */
    void warnOfIdleBlocks(Controller controller, Behaviour behaviour) {
        for (Block block : controller.blocks()) {
            lackOf(block, controller, behaviour)
                    .ifPresent(lack -> net.marker(
                            net.name(block.pathOf(lack.marker()), block.instance.location()), List.of(), true));
        }
        behaviour.cases().stream()
                .flatMap(found -> found.cancelled().stream())
                .distinct()
                .forEach(timer -> net.marker(
                        net.name(timer.pathOf(ReactionNames.earlyStop()), timer.instance.location()),
                        List.of(),
                        false));
    }

    private static Optional<ReactionNames.Lack> lackOf(Block block, Controller controller, Behaviour behaviour) {
        if (!block.isMapped) {
            return Optional.of(ReactionNames.Lack.MAPPING).filter(_ -> requireNonNull(block.parent).isMapped);
        } else if (controller.boundary().neverSent.contains(block.eventInputs.get("INIT"))) {
            return Optional.of(ReactionNames.Lack.INIT);
        }
        return Optional.ofNullable(block.service)
                .flatMap(service -> service.initialized)
                .map(behaviour.values()::get)
                .filter(values -> !values.contains(StValue.ONE))
                .map(_ -> ReactionNames.Lack.SERVICE);
    }

    /** A fault stops every block. Steps of the given transitions count as moves, so that this is not reported again for each. */
    void finish(List<Block> blocks, CellPlaces places, List<Name> afterFault) {
        failing.asMap()
                .forEach((fault, transitions) -> net.transition(
                        net.auxiliary(),
                        net.effect().put(placeOf(fault), 1).when(placeOf(fault), false),
                        transitions,
                        false));
        Set<Name> failures = Set.copyOf(failing.values());
        for (Block block : blocks) {
            if (block.ecc != null) {
                add(block, block.ecc, places, failures, afterFault);
            }
        }
    }

    private void add(Block block, Ecc ecc, CellPlaces places, Set<Name> failures, List<Name> afterFault) {
        SetMultimap<Integer, Name> entering = LinkedHashMultimap.create();
        for (Ecc.EccTransition transition : ecc.transitions()) {
            String name = ReactionNames.eccTransition(
                    ecc.states().get(transition.source).name(),
                    ecc.states().get(transition.target).name());
            var _ = net.marker(net.name(block.pathOf(name), transition.location), takers.get(transition), true);
            entering.putAll(transition.target, takers.get(transition));
        }
        for (int index = 0; index < ecc.states().size(); index++) {
            Ecc.EccState state = ecc.states().get(index);
            Name name = net.name(block.pathOf(ReactionNames.eccEntry(state.name())), state.location());
            var _ = net.marker(name, entering.get(index), index > 0);
            // A state that is only passed through has no place, or a formula would never see the block in it.
            // One that only a failing reaction enters has an empty one, so that the model is valid and the fault is
            // reported.
            if (failures.containsAll(entering.get(index)) && !places.has(ecc.current(), new StValue.Known(index))) {
                var _ = net.place(net.name(ecc.current().name + "." + state.name(), state.location()), 0);
            }
        }
        Set<Name> moves = new LinkedHashSet<>(entering.values());
        if (!moves.isEmpty()) {
            moves.addAll(afterFault);
            Name moving =
                    net.marker(net.name(block.pathOf("moves"), ecc.current().location), new ArrayList<>(moves), false);
            net.all.add(new Member.LocalProperty(new Declaration.Property(
                    new Name(block.pathOf("never_stops"), ecc.current().location),
                    new PropertyExpression.Live(NetMembers.path(moving)),
                    null,
                    null,
                    null)));
        }
    }
}
