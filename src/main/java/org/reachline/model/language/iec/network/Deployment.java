package org.reachline.model.language.iec.network;

import java.util.List;
import java.util.Set;
import org.reachline.model.language.iec.files.XmlNode;

/**
 * What is to run on one resource. Paths are in upper case.
 *
 * @param definition that of a block's type, or of a subapplication
 * @param order the paths of the resource's blocks and subapplications, in the order in which 4diac deploys them. It is empty for a
 *     part that is checked without its resource.
 * @param unmapped the paths of those that an application has, but not the resource
 */
record Deployment(XmlNode definition, List<String> order, Set<String> unmapped) {
    static Deployment alone(XmlNode definition) {
        return new Deployment(definition, List.of(), Set.of());
    }

    /** Whether nothing stands in for the rest of a system, since all that starts its blocks is here. */
    boolean hasResource() {
        return !order.isEmpty();
    }
}
