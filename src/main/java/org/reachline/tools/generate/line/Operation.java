package org.reachline.tools.generate.line;

import java.util.Optional;

/**
 * What a line's operator can do with it.
 *
 * @param source the instance that brings in material, unless the line is a closed loop
 * @param handover the formula that says when the product may be changed
 * @param wearing the instance that is slower in a degraded mode
 * @param restPlace the place that is marked when that instance is at rest
 */
public record Operation(Optional<String> source, String handover, String wearing, String restPlace) {
    public static Operation fedBy(String source, String handover, String wearing, String restPlace) {
        return new Operation(Optional.of(source), handover, wearing, restPlace);
    }
}
