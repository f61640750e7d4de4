//! An operator that runs another one in its own way, and takes its position in the plan and in `EXPLAIN`.

use std::fmt;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};

type Plan = Arc<dyn ExecutionPlan>;

pub(super) trait Wrapper: fmt::Debug + Send + Sync + Sized + 'static {
    /// Returns the wrapper of a copy of the operator, which has other inputs or no state.
    fn create_copy(&self) -> Self;
    fn execute_operator(
        node: &WrapperExec<Self>,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream>;
}

#[derive(Debug)]
pub(super) struct WrapperExec<W> {
    pub operator: Plan,
    pub wrapper: W,
}

impl<W: Wrapper> WrapperExec<W> {
    pub fn wrap_operator(operator: Plan) -> Plan
    where
        W: Default,
    {
        Arc::new(Self { operator, wrapper: W::default() })
    }

    fn replace_operator(&self, operator: Plan) -> Plan {
        Arc::new(Self { operator, wrapper: self.wrapper.create_copy() })
    }
}

impl<W: Wrapper> DisplayAs for WrapperExec<W> {
    fn fmt_as(&self, format: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.operator.fmt_as(format, formatter)
    }
}

impl<W: Wrapper> ExecutionPlan for WrapperExec<W> {
    fn name(&self) -> &str {
        self.operator.name()
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.operator.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        self.operator.children()
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        Ok(self.replace_operator(replace_children_if_necessary(self.operator.clone(), children)?))
    }

    fn reset_state(self: Arc<Self>) -> Result<Plan> {
        Ok(self.replace_operator(self.operator.clone().reset_state()?))
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        self.operator.apply_expressions(visit)
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        W::execute_operator(self, partition, context)
    }
}
