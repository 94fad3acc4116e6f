package org.reachline.model.canonical;

import com.google.common.collect.MapMaker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.Fairness;
import org.reachline.model.StateFormula;
import org.reachline.model.canonical.ClaimFormat.Kind;
import org.reachline.platform.memory.JobBudget;
import org.reachline.platform.store.NumberWriter;

/** Writes claims in the order of one task. {@link ClaimReader} reads the same fields in the same order. Thread-safe. */
final class ClaimWriter {
    private final TaskOrder order;

    /** By the identity of what was written. */
    private final Map<Object, SharedPart> shared = new MapMaker().weakKeys().makeMap();

    ClaimWriter(TaskOrder order) {
        this.order = order;
    }

    ClaimBytes write(Claim claim) {
        JobBudget.spend(1);
        NumberWriter out = new NumberWriter();
        List<SharedPart> parts = switch (claim) {
            case Claim.Holds holds ->
                write(List.of(holds.formula(), holds.premise()), holds.scope(), Kind.HOLDS.write(out));
            case Claim.LeadsTo leads ->
                write(
                        List.of(leads.trigger(), leads.response()),
                        leads.scope(),
                        Kind.LEADS_TO.write(out).write(leads.least() + 1).write(leads.limit()));
            case Claim.Count count -> write(List.of(count.formula()), count.scope(), Kind.COUNT.write(out));
            case Claim.Free free ->
                write(
                        List.of(free.among(), free.ends()),
                        free.scope(),
                        Kind.FREE.write(out).write(ClaimFormat.FAULTS.indexOf(free.fault())));
            case Claim.Bound bound -> {
                ClaimFormat.writeEach(
                        Kind.BOUND,
                        bound.sums(),
                        order,
                        out,
                        (sum, net) -> TaskWriter.writeSum(sum, net.places(), out));
                yield List.of();
            }
        };
        return new ClaimBytes(out.toBytes(), parts);
    }

    private List<SharedPart> write(List<StateFormula> formulas, ClaimScope scope, NumberWriter out) {
        List<SharedPart> parts = new ArrayList<>();
        boolean sharesFormulas = scope.presence().size() > 1;
        out.write(sharesFormulas).write(formulas.size());
        for (StateFormula formula : formulas) {
            if (sharesFormulas) {
                parts.add(share(formula, part -> ClaimFormat.write(formula, order, part), out));
            } else {
                ClaimFormat.write(formula, order, out);
            }
        }
        List<ClaimScope.Presence> presence =
                scope.isLocal() ? order.configurations().reorder(scope.presence()) : List.of();
        out.writeList(presence.stream().mapToInt(ClaimFormat.PRESENCES::indexOf).toArray());
        Fairness lines = scope.fairness();
        out.write(!lines.isEmpty());
        if (!lines.isEmpty()) {
            parts.add(share(lines, part -> writeLines(lines, part), out));
        }
        out.write(scope.progressing());
        return parts;
    }

    private void writeLines(Fairness lines, NumberWriter out) {
        out.writeUnordered(lines.fair(), (steps, part) -> ClaimFormat.write(steps, order, part))
                .writeUnordered(lines.rare(), (steps, part) -> ClaimFormat.write(steps, order, part));
    }

    private SharedPart share(Object content, Consumer<NumberWriter> writeContent, NumberWriter out) {
        SharedPart part = shared.computeIfAbsent(content, _ -> {
            NumberWriter bytes = new NumberWriter();
            writeContent.accept(bytes);
            return SharedPart.of(bytes.toBytes());
        });
        out.writeBytes(part.digest().asBytes());
        return part;
    }
}
