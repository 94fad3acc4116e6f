/** The command {@code bench}, which this module adds to the product's. */
package org.reachline.cli.bench;
