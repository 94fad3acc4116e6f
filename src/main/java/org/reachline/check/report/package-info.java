/** Presents results to people and to build servers. Names from a model are only ever written as text. */
package org.reachline.check.report;
