/** A checked model with its hierarchy flattened: the data that every reader produces and every engine consumes. */
package org.reachline.model;
