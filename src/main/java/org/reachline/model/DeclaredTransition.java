package org.reachline.model;

import java.util.Arrays;
import java.util.List;

/**
 * One instance's copy of a transition, which is the same in all configurations that have that instance with the same module.
 *
 * @param module its name with its sizes, each of which makes another module
 */
public record DeclaredTransition(String path, String module) {
    /** Returns one for each of a configuration's transitions, in their order. */
    public static List<DeclaredTransition> in(Configuration net) {
        DeclaredTransition[] all = new DeclaredTransition[net.transitions().size()];
        InstancePaths.in(net)
                .forEach(instance -> instance.transitions()
                        .forEach(index -> all[index] = new DeclaredTransition(
                                net.transitions().get(index).name(), instance.module())));
        return Arrays.asList(all);
    }
}
