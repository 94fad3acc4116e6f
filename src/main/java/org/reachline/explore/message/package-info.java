/** What the coordinator and the workers of an attempt tell each other. */
package org.reachline.explore.message;
