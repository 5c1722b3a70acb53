package tessera.fuzz;

import java.util.List;
import tessera.berthplan.BerthPlanApp;
import tessera.jsondoc.JsonApp;

/**
 * The applications that clients edit, as {@link AppTarget}s, with seeds that use every operation.
 */
final class Apps {
  private Apps() {}

  static Target berthPlan() {
    String equipment = "'berths':['B1','B2'],'cranes':['C1','C2']";
    String call = "'id':'a','vessel':'Å\\u00e9\\n','berth':'B1','cranes':['C1'],'start':1,'end':9";
    String book = "[{'op':'book','call':{'id':'b','berth':'B2','start':5,'end':7,'note':'n'}}]";
    return new AppTarget(
        new BerthPlanApp(),
        List.of(
            InputSplitter.json(
                "i{" + equipment + "}", "h" + book, "e[{'op':'book','call':{" + call + "}}]", "c"),
            InputSplitter.json(
                "r{" + equipment + ",'calls':{'a':{" + call + ",'note':'','version':3}}}",
                "e[{'op':'amend','id':'a','ifVersion':3,'set':{'start':2,'cranes':['C2','C1']}}]",
                "h[{'op':'cancel','id':'a','ifVersion':1}]"),
            InputSplitter.json(
                "inull",
                "e[{'op':'equip','addBerths':['B2','B3'],'addCranes':['C1']}]",
                "e" + book,
                "h[{'op':'equip','removeBerths':['B3'],'removeCranes':['C1']}]")));
  }

  static Target jsonDocument() {
    return new AppTarget(
        new JsonApp(),
        List.of(
            InputSplitter.json(
                "i{'a':[1,-2.5e3,null],'b':{'c/~':'é\\ud83d\\ude00'},'d':true}",
                "e[{'op':'add','path':'/a/-','value':{}},{'op':'remove','path':'/b/c~1~0'}]",
                "h[{'op':'replace','path':'/d','value':[0]}]",
                "e[{'op':'copy','from':'/a','path':'/a/0'},{'op':'move','from':'/b','path':'/e'}]",
                "c"),
            InputSplitter.json("r[[1.0],2]", "e[{'op':'test','path':'/0','value':[1]}]")));
  }
}
