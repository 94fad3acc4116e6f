package org.reachline.model.language.text;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.LimitedTotal;

/** Checks that no module contains itself, and refuses oversized configurations before anything is built for them. */
final class Hierarchy {
    /** Sizes are cut off here, far past every limit, so that sums cannot overflow. */
    private static final long CEILING = Integer.MAX_VALUE;

    private final Namespace<MemberBlock> modules;
    private final Map<MemberBlock, Size> sizes = new LinkedHashMap<>();

    private record Size(int depth, long instances, long elements) {}

    Hierarchy(Namespace<MemberBlock> modules) {
        this.modules = modules;
        Set<MemberBlock> partsFirst = DependencyOrder.of(
                modules.values(),
                this::parts,
                cycle -> cycle.getFirst()
                        .name
                        .error("a module contains itself: "
                                + DependencyOrder.describe(cycle, module -> module.name.text())));
        partsFirst.forEach(module -> sizes.put(module, measure(module)));
    }

    /** Returns every module, each after those that it contains. */
    Set<MemberBlock> partsFirst() {
        return sizes.keySet();
    }

    /** Charges a budget with a configuration's elements. */
    void admit(MemberBlock configuration, LimitedTotal elements) {
        Size size = measure(configuration);
        Limit.INSTANCES.check(size.instances(), configuration.name.location());
        elements.spend(size.elements(), configuration.name.location());
    }

    private Size measure(MemberBlock block) {
        int depth = 0;
        long instances = 0;
        long elements = block.ownElements();
        for (MemberBlock part : parts(block)) {
            Size size = requireNonNull(sizes.get(part));
            depth = Math.max(depth, size.depth() + 1);
            instances += size.instances() + 1;
            elements += size.elements();
        }
        Limit.NESTING.check(depth, block.name.location());
        return new Size(depth, Math.min(instances, CEILING), Math.min(elements, CEILING));
    }

    private List<MemberBlock> parts(MemberBlock block) {
        return block.instances.values().stream()
                .map(instance -> modules.get(instance.module()))
                .toList();
    }
}
